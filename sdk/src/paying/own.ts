// No key controls a contract's address, so on a ledger without that contract nobody can spend what the address holds.
// A sender may thus pay its own address only if it is a key, or a contract on both ledgers.
import { type Address, isAddressEqual, type TypedDataDefinition } from 'viem'
import { getTransactionCount } from 'viem/actions'
import { destinationOf, type Ledger, onRoute, type Trestle } from '../client.ts'
import { describe, RefusedError, UnconfirmedError } from '../model/errors.ts'
import { type Head, readHead, refuse } from '../reading/head.ts'
import { checkChain, kindOf } from '../reading/ledger.ts'
import { accountOf, isByKey, type Signer, saysContract, sign } from '../transactions/account.ts'
import type { Subject } from './paid.ts'

/**
 * Checks as much as a block and the kind of the account show. It returns false if a signature must show the rest: a wallet does
 * not say what its account is, and an address without code or a nonce may be a contract that is yet to be deployed.
 */
export async function admitOwnAddress(trestle: Trestle, lookup: Subject, signer: Signer, head: Head): Promise<boolean> {
  const [{ source, from, orders }, { address, type }] = [lookup, accountOf(signer)]
  if (!orders.some(({ to }) => isAddressEqual(to, from))) return true
  const kind = await kindOf(source, from, head)
  if (kind === 'delegated') return true
  // A sponsor's simulation of a contract's order fails at a block without its code.
  const isSender = isAddressEqual(address, from)
  if (kind === 'contract' || (isSender && saysContract(signer))) await admitContract(trestle, lookup, kind === 'contract')
  else if (isSender && type === 'json-rpc') return (await getTransactionCount(source.node, { address, blockHash: head.hash })) > 0
  return true
}

/** Asks a wallet for a signature that authorizes nothing, and returns whether the account's own key made it. */
export async function provesKey(source: Ledger, signer: Signer, from: Address): Promise<boolean> {
  const typed: TypedDataDefinition = {
    domain: { name: 'Trestle', version: '1', chainId: source.chain_id, verifyingContract: source.bridge },
    types: { OwnAddress: [{ name: 'statement', type: 'string' }] },
    primaryType: 'OwnAddress',
    message: { statement: 'My key controls this address on both ledgers. This signature moves no money.' },
  }
  const signature = await sign(source, signer, typed).catch((cause) => {
    if (cause instanceof RefusedError || cause instanceof UnconfirmedError) throw cause
    const advice = `Try again, send any transaction on ${source.name} first, or name another recipient.`
    throw new RefusedError(`The wallet did not sign to show that ${from} is a key's. ${describe(cause)} ${advice}`, {
      code: 'own_address_unproven',
      cause,
    })
  })
  return isByKey(from, typed, signature)
}

/** A sender without code may also be a key whose EIP-7702 delegation is in no block yet. */
export async function admitContract(trestle: Trestle, { source, from, orders }: Subject, hasCode: boolean): Promise<void> {
  const unproven =
    `The account has not shown that a key controls ${from}. If it is a contract on ${source.name}, nobody may be able to spend ` +
    'what it gets on the other ledger. Name another recipient, or, for an EIP-7702 account, try again once its delegation shows.'
  const { direction, onward } = orders[0]
  const destination = onward ? onRoute(trestle, onward).ledgers.payouts : destinationOf(trestle, direction)
  if (!destination) {
    throw new RefusedError(
      hasCode
        ? `${from} is a contract, which may not exist on the other ledger. Name another recipient, or add that ledger's transport.`
        : `${unproven} For a contract that is on both ledgers, add the other's transport.`,
      { code: 'own_address_unproven' },
    )
  }
  const [, there] = await Promise.all([
    checkChain(destination),
    readHead(onRoute(trestle, destination.route.name), destination, {}),
  ])
  if ((await kindOf(destination, from, there)) !== 'plain') return
  refuse(
    there,
    'own_address_unproven',
    hasCode ? `${from} is a contract on ${source.name} and not on ${destination.name}. Name another recipient.` : unproven,
  )
}
