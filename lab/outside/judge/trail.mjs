// A market's record, with what the ledgers' logs show of each order.
import { zeroAddress } from 'viem'

export const HOME = 'ashgrove'

export function groupBy(list, keyOf) {
  const groups = new Map()
  for (const item of list) groups.get(keyOf(item))?.push(item) ?? groups.set(keyOf(item), [item])
  return groups
}

export class Trail {
  constructor(record) {
    Object.assign(this, record)
    const [legs, credits] = [groupBy(record.queued, ({ recipient }) => recipient), groupBy(record.transfers, ({ to }) => to)]
    this.orders = record.orders.map((order) => {
      const paid = credits.get(order.recipient) ?? []
      const filler = order.to !== HOME && paid[0]?.from !== zeroAddress ? paid[0]?.from : undefined
      return { ...order, legs: legs.get(order.recipient) ?? [], credits: paid, filler }
    })
    this.requests = this.orders.filter(({ key }) => key)
    this.taken = this.requests.filter(({ status }) => status === 200)
  }

  timeOf = ({ ledger, block }) => this.times[ledger][block]

  /** The timestamp of the block that gave a leg its last confirmation. All orders are in the first lane. */
  finalAt = ({ ledger, route, block }) => this.timeOf({ ledger, block: block + this.routes[route].confirmations[ledger === HOME ? 0 : 1] - 1 })
}
