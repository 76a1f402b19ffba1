import { type Address, encodeFunctionData, type Hash, type Hex, isAddressEqual, parseSignature } from 'viem'
import { fromUnits, toUnits } from '../amount.ts'
import { type Deployment, type Ledger, sourceOf, type Trestle } from '../client.ts'
import { RefusedError, UnconfirmedError } from '../errors.ts'
import { minterAbi, vaultAbi } from '../generated/abi.ts'
import { entriesOf, isPaid } from '../ledger.ts'
import { asBurn, asDeposit, type Order, validate } from '../order.ts'
import { type Abortable, type Signer, transact } from '../transact.ts'
import type { Authorization } from './authorize.ts'

/** The transaction that carried a payment. It is in a block, but a reorg may yet undo it. */
export type Sent = {
  tx: Hash
  /** An earlier call, or somebody else's, had paid it. This call moved no money. */
  repeat: boolean
}

export type SubmitParameters = Abortable & { account: Signer; authorization: Authorization }

/** Sends an order that somebody else has signed, with this account's gas. It is always safe to call again. */
export async function submit(trestle: Trestle, { account, authorization, signal }: SubmitParameters): Promise<Sent> {
  const { order, from } = authorization
  validate(trestle.deployment, order)
  const source = sourceOf(trestle, order.direction)
  const ours = await transact(trestle, source, account, {
    to: source.bridge,
    data: calldata(trestle.deployment, authorization),
    transfers: 1,
    isDone: (blockNumber) => isPaid(source, from, order.reference, blockNumber),
    signal,
  })
  const tx = await findPayment(source, from, order)
  return { tx, repeat: !ours.includes(tx) }
}

function calldata(deployment: Deployment, { order, from, validBefore, signature }: Authorization): Hex {
  if (order.direction === 'payouts') {
    const args = [from, asBurn(deployment, order), BigInt(validBefore), signature] as const
    return encodeFunctionData({ abi: minterAbi, functionName: 'burnFor', args })
  }
  const { r, s, yParity } = parseSignature(signature)
  const args = [from, asDeposit(order), BigInt(validBefore), 27 + yParity, r, s] as const
  return encodeFunctionData({ abi: vaultAbi, functionName: 'depositFor', args })
}

/** Finds the transaction of an order whose reference the ledger shows as used. */
export async function findPayment(source: Ledger, from: Address, order: Order): Promise<Hash> {
  const { value: entry } = await entriesOf(source, from, order.reference)
    .next()
    .catch((error) => Promise.reject(new UnconfirmedError(error)))
  if (!entry) {
    throw new UnconfirmedError(`${source.name} showed "${order.reference}" as used, but its transaction was not found.`)
  }
  if (!isAddressEqual(entry.recipient, order.to) || BigInt(entry.amount) !== toUnits(order.amount)) {
    throw new RefusedError(
      `The reference "${order.reference}" has already paid ${fromUnits(entry.amount)} to ${entry.recipient}, ` +
        `in transaction ${entry.tx}. A new payment needs a new reference.`,
    )
  }
  return entry.tx
}
