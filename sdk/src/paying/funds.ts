// What a sender holds, and how the bridge can take it: by a signature, by an allowance, or by its own right to burn.
import { type Address, domainSeparator, encodeFunctionData, type TypedDataDomain, zeroHash } from 'viem'
import { call } from 'viem/actions'
import type { Ledger } from '../client.ts'
import { dollarAbi } from '../generated/abi.ts'
import type { Share } from '../plumbing/allowance.ts'
import { featureCalls, featuresOf } from '../reading/features.ts'
import { type Head, readOnce } from '../reading/head.ts'
import { ifReverted, kindOf, statusOf } from '../reading/ledger.ts'
import { readMany } from '../reading/multicall.ts'
import type { Step } from '../transactions/job.ts'
import { mintsIssuersToken } from './issuer.ts'

export type Funds = {
  balance: bigint
  /** The Vault in service on Ashgrove, and the mint on Brindle. */
  spender: Address
  allowance: bigint
  /** The token's EIP-712 domain, if its holder's signature can move it (EIP-3009), as USDC's can and USDT's cannot. */
  domain?: TypedDataDomain
}

export function fundsOf(ledger: Ledger, owner: Address, head: Head): Promise<Funds> {
  return readOnce(head, `funds of ${owner}`, async () => {
    const { endpoint } = (await statusOf(ledger, head)).contracts
    const spender = ledger.side === 'ashgrove' ? endpoint : ledger.custodian
    const token = { address: ledger.token, abi: dollarAbi } as const
    const [balance, allowance, eip3009, name, separator, ...features] = await readMany(ledger, head.hash, [
      { ...token, functionName: 'balanceOf', args: [owner] },
      { ...token, functionName: 'allowance', args: [owner, spender] },
      { ...token, functionName: 'authorizationState', args: [owner, zeroHash] },
      { ...token, functionName: 'name' },
      { ...token, functionName: 'DOMAIN_SEPARATOR' },
      ...featureCalls(endpoint),
    ])
    await featuresOf(ledger, head, features) // That spares it a request.
    if (balance.error) throw balance.error
    if (allowance.error) throw allowance.error
    // Tokens expose their version in different ways, but all expose the domain separator.
    const domain = (eip3009.error ? [] : ['1', '2'])
      .map((version) => ({ name: name.result, version, chainId: ledger.chain_id, verifyingContract: ledger.token }))
      .find((domain) => domainSeparator({ domain }) === separator.result)
    return { balance: balance.result, spender, allowance: allowance.result, domain }
  })
}

/**
 * Whether a payment is taken by allowance. On Brindle only an issuer's token is. A deposit is unless a signature is sure to work:
 * a token such as USDC asks an account's code about any signature, and an EIP-7702 delegate may reject its own key's.
 */
export async function needsAllowance(ledger: Ledger, owner: Address, head: Head, isBatch = false): Promise<boolean> {
  if (ledger.side === 'brindle') return mintsIssuersToken(ledger)
  if (isBatch) return true
  const [kind, { domain }] = await Promise.all([kindOf(ledger, owner, head), fundsOf(ledger, owner, head)])
  return kind !== 'plain' || !domain
}

/** Returns the next step towards letting the bridge take the amount needed, unless it already may. */
export async function approval(
  source: Ledger,
  owner: Address,
  needed: bigint,
  share: Share,
  head: Head,
): Promise<Step | undefined> {
  const { spender, allowance } = await fundsOf(source, owner, head)
  if (allowance >= needed) {
    share.covered()
    return undefined
  }
  const approve = (amount: bigint) => encodeFunctionData({ abi: dollarAbi, functionName: 'approve', args: [spender, amount] })
  // A token such as USDT changes an allowance only to or from zero.
  const direct = { account: owner, to: source.token, data: approve(share.toApprove()), blockHash: head.hash }
  const canChange = allowance === 0n || (await call(source.node, direct).then(() => true, ifReverted(false)))
  return { to: source.token, data: canChange ? direct.data : approve(0n), value: 0n, spareGas: 0n, isApproval: true }
}
