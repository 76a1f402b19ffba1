import { encodeFunctionData, type Hash, type Hex, size, toHex, zeroAddress, zeroHash } from 'viem'
import { sourceOf, type Trestle } from '../client.ts'
import { minterAbi, minterModulesAbi, vaultAbi, vaultModulesAbi } from '../generated/abi.ts'
import { RefusedError } from '../model/errors.ts'
import type { RouteIn } from '../model/network.ts'
import { windowSize } from '../model/numbered.ts'
import { type Order, referenceOf, refOfOrder, validate, windowNumberOf } from '../model/order.ts'
import { paymentSize } from '../model/payment.ts'
import { defaultLifetime } from '../model/queue.ts'
import { spell } from '../model/reference.ts'
import { lastChainOf, lifetimeOf, offerOf, validateOwn } from '../model/terms.ts'
import { type Group, groupsOf, spareGasOf } from '../paying/groups.ts'
import { type SenderOptions, sendOnce } from '../paying/once.ts'
import { PaymentLookup, type Sent, type Subject } from '../paying/paid.ts'
import { checkChain, statusOf } from '../reading/ledger.ts'
import { addressOf } from '../transactions/account.ts'
import { sending } from './abortable.ts'

/** The maximum number of orders in a batch. Under Amsterdam, a ledger's blocks may hold fewer that have texts. */
export const maxBatch = 500

const noLink = { previous: toHex(0, { size: 24 }), id: zeroHash, tags: '0x' } as const

export type BatchParameters = SenderOptions & { orders: readonly Order[] }

/**
 * Sends many orders of one direction in one transaction, so that either all of them are paid or none is. It returns once they
 * are in a block. If their total needs an allowance that is lacking, it first approves that.
 *
 * It is idempotent. If one transaction has paid all of the orders, it returns that transaction. If only some have been paid, it
 * refuses the batch and names them.
 */
export const sendBatch = sending(async (trestle: Trestle, { orders: given, ...sender }: BatchParameters): Promise<Sent> => {
  validateAll(trestle.deployment, given)
  const orders = withShortestLifetime(given)
  const { direction } = orders[0]
  const lookup = new PaymentLookup(sourceOf(trestle, direction), addressOf(sender.account), orders)
  await checkChain(lookup.source)
  return sendOnce(trestle, { ...sender, isBatch: true }, lookup, async ({ head }) => {
    const groups = groupsOf(await statusOf(lookup.source, head), orders)
    const data = callFor(trestle.deployment, orders[0], lookup.batches, groups)
    const spareGas = groups.reduce((gas, { firstRef, payments }) => gas + spareGasOf(firstRef, size(payments) / paymentSize), 0n)
    return { data, spareGas, isBatch: orders.length > 1 }
  })
})

/** The call that makes a batch, all of whose orders have the terms of the first. */
function callFor(deployment: RouteIn, first: Order, batches: Hash, groups: Group[]): Hex {
  const [batch, lifetime] = [{ batches, link: noLink, groups }, lifetimeOf(first) ?? 0]
  const chainId = BigInt(lastChainOf(deployment, first) ?? deployment.ashgrove.chain_id)
  if (first.fast)
    return encodeFunctionData({ abi: vaultModulesAbi, functionName: 'depositFast', args: [lifetime, offerOf(first), batch] })
  if (first.onward) {
    return encodeFunctionData({
      abi: minterModulesAbi,
      functionName: 'burnOnward',
      args: [chainId, first.refundTo ?? zeroAddress, batch],
    })
  }
  return first.direction === 'deposits'
    ? encodeFunctionData({ abi: vaultAbi, functionName: 'depositMany', args: [lifetime, batch] })
    : encodeFunctionData({ abi: minterAbi, functionName: 'burnMany', args: [chainId, batch] })
}

const termsOf = (order: Order): string => [offerOf(order).feeBps, order.onward, order.refundTo].join().toLowerCase()

/** The Vault keeps one deadline for a batch. With the shortest, no deposit is minted later than it may be. */
function withShortestLifetime([first, ...rest]: Subject['orders']): Subject['orders'] {
  const { lifetime } = rest.reduce((a, b) => ((b.lifetime ?? defaultLifetime) < (a.lifetime ?? defaultLifetime) ? b : a), first)
  return [{ ...first, lifetime }, ...rest.map((order) => ({ ...order, lifetime }))]
}

function validateAll(deployment: RouteIn, orders: readonly Order[]): asserts orders is readonly [Order, ...Order[]] {
  if (orders.length === 0 || orders.length > maxBatch) {
    throw new RefusedError(`A batch holds 1 to ${maxBatch} orders, not ${orders.length}.`)
  }
  const seen = new Set<Hash>()
  for (const order of orders) {
    validate(deployment, order)
    if (order.direction !== orders[0]?.direction) throw new RefusedError('A batch holds deposits or burns, not both.')
    validateOwn(order)
    if (termsOf(order) !== termsOf(orders[0])) {
      throw new RefusedError("A batch's orders share one speed, filler's fee, last ledger and refund address.")
    }
    const ref = refOfOrder(order)
    if (seen.has(ref)) throw new RefusedError(`The batch has the reference ${spell(referenceOf(order))} twice.`)
    seen.add(ref)
  }
  const numbers = orders.flatMap((order) => windowNumberOf(order) ?? [])
  if (Math.max(...numbers) - Math.min(...numbers) >= windowSize) {
    throw new RefusedError(`The window holds ${windowSize} numbers, so this batch would make its own expire. Use another series.`)
  }
}
