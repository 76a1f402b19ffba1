// What the issuer of Brindle's token lets the bridge do, where that token is Circle's FiatToken.
import { type Address, isAddressEqual, parseAbi } from 'viem'
import type { Ledger } from '../client.ts'
import { fromUnits } from '../model/amount.ts'
import { type Head, refuse } from '../reading/head.ts'
import { readMany } from '../reading/multicall.ts'

const abi = parseAbi([
  'function paused() view returns (bool)',
  'function isBlacklisted(address) view returns (bool)',
  'function isMinter(address) view returns (bool)',
  'function minterAllowance(address) view returns (uint256)',
])

/** `stop` says why nothing can be minted or burned, if that is so. `allowance` is how much more the bridge may mint. */
export type Issuance = { stop?: string; allowance?: bigint; blacklisted: ReadonlySet<Address> }

export function mintsIssuersToken({ side, custodian, token, version1_bridge }: Ledger): boolean {
  return side === 'brindle' && !isAddressEqual(custodian, token) && !version1_bridge
}

/** It makes no request unless the ledger has an issuer's token. */
export async function readIssuance(ledger: Ledger, head: Head, senders: readonly Address[] = []): Promise<Issuance> {
  if (!mintsIssuersToken(ledger)) return { blacklisted: new Set() }
  const token = { address: ledger.token, abi } as const
  const [[paused, isBlacklisted, isMinter, allowance], verdicts] = await Promise.all([
    readMany(ledger, head.hash, [
      { ...token, functionName: 'paused' },
      { ...token, functionName: 'isBlacklisted', args: [ledger.custodian] },
      { ...token, functionName: 'isMinter', args: [ledger.custodian] },
      { ...token, functionName: 'minterAllowance', args: [ledger.custodian] },
    ]),
    senders.length === 0
      ? []
      : readMany(
          ledger,
          head.hash,
          senders.map((sender) => ({ ...token, functionName: 'isBlacklisted', args: [sender] }) as const),
        ),
  ])
  const cause =
    (paused.result && 'has paused the token') ||
    (isBlacklisted.result && "has blacklisted the bridge's mint") ||
    (!isMinter.result && 'does not list the bridge as a minter')
  return {
    stop: cause ? `Nothing can be minted or burned on ${ledger.name}, because the token's issuer ${cause}.` : undefined,
    allowance: allowance.result,
    blacklisted: new Set(senders.filter((_, i) => verdicts[i]?.result)),
  }
}

/** Refuses a burn that the token would refuse. */
export function admitBurn({ stop, blacklisted }: Issuance, from: Address, head: Head): void {
  if (stop) refuse(head, 'paused', stop)
  if (blacklisted.has(from))
    refuse(head, 'sender_blocked', `The token's issuer has blacklisted ${from}, so its tokens cannot move.`)
}

/** Refuses a deposit unless the token has room for a value, which includes the deposits in flight. */
export function admitMint({ stop, allowance }: Issuance, needed: bigint, head: Head): void {
  const advice = 'The deposit would wait, and might be refunded. Try again later, or set ignoreQueue.'
  if (stop) refuse(head, 'paused', `${stop} ${advice}`)
  if (allowance !== undefined && allowance < needed) {
    const room = `The token's issuer lets the bridge mint only ${fromUnits(allowance)} more`
    refuse(head, 'would_expire', `${room}, and ${fromUnits(needed)} would be in flight. ${advice}`)
  }
}
