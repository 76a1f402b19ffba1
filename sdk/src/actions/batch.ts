import { encodeFunctionData } from 'viem'
import { addressOf } from '../account.ts'
import { type Deployment, sourceOf, type Trestle } from '../client.ts'
import { RefusedError } from '../errors.ts'
import { minterAbi, vaultAbi } from '../generated/abi.ts'
import { checkChain } from '../ledger.ts'
import { approval, type SenderOptions, sendOnce } from '../once.ts'
import { asBurn, asDeposit, type Order, totalOf, validate } from '../order.ts'
import { PaymentLookup, type Sent } from '../paid.ts'

/** The maximum number of orders in a batch. It keeps the transaction within every ledger's gas and size limits. */
export const maxBatch = 500

export type BatchParameters = SenderOptions & { orders: readonly Order[] }

/**
 * Sends many orders of one direction in one transaction, so that either all of them are paid or none is. It returns once they
 * are in a block. For deposits, it first approves their total if the Vault's allowance is less.
 *
 * It is idempotent. If one transaction has paid all of the orders, it returns that transaction. If only some have been paid, it
 * refuses the batch and names them.
 */
export async function sendBatch(trestle: Trestle, { orders, ...sender }: BatchParameters): Promise<Sent> {
  validateAll(trestle.deployment, orders)
  const { direction } = orders[0]
  const lookup = new PaymentLookup(sourceOf(trestle, direction), addressOf(sender.account), orders)
  await checkChain(lookup.source)
  return sendOnce(
    trestle,
    { ...sender, isBatch: true, spends: direction === 'deposits' ? totalOf(orders) : 0n },
    lookup,
    async (head) => {
      if (direction === 'payouts') {
        const burns = orders.map((order) => asBurn(trestle.deployment, order))
        return encodeFunctionData({ abi: minterAbi, functionName: 'burnMany', args: [burns, lookup.sequence] })
      }
      const first = await approval(lookup.source, lookup.from, totalOf(orders), head)
      return (
        first ??
        encodeFunctionData({ abi: vaultAbi, functionName: 'depositMany', args: [orders.map(asDeposit), lookup.sequence] })
      )
    },
  )
}

function validateAll(deployment: Deployment, orders: readonly Order[]): asserts orders is readonly [Order, ...Order[]] {
  if (orders.length === 0 || orders.length > maxBatch) {
    throw new RefusedError(`A batch holds 1 to ${maxBatch} orders, not ${orders.length}.`)
  }
  const seen = new Set<string>()
  for (const order of orders) {
    validate(deployment, order)
    if (order.direction !== orders[0]?.direction) throw new RefusedError('A batch holds deposits or burns, not both.')
    if (seen.has(order.reference)) throw new RefusedError(`The batch has the reference "${order.reference}" twice.`)
    seen.add(order.reference)
  }
}
