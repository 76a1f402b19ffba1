// The compact form of a batch. Types.sol has its layout.
import { concat, type Hash, type Hex, toHex, zeroHash } from 'viem'
import { toUnits } from '../model/amount.ts'
import { isNumbered, numberOf, refPlus } from '../model/numbered.ts'
import { type Order, refOfOrder } from '../model/order.ts'
import { laneOf, type Status } from '../reading/ledger.ts'
import { parts } from '../transactions/parts.ts'
import { gasOf } from '../transactions/tariff.ts'

export type Group = { firstRef: Hash; texts: Hex; payments: Hex }

/** Other people's transfers move the chunks' boundaries after an estimate, which can give a group one more Queued event. */
const gasPerLog = 7_000n

export const packPayment = ({ to, amount }: Order): Hex => concat([to.toLowerCase() as Hex, toHex(toUnits(amount), { size: 5 })])

/**
 * Makes a group of each run of texts in one lane, and of each run of consecutive numbers in one lane. The texts keep their order,
 * because callers match a batch's transfers by position. The numbers ascend, which is the order in which they cost least.
 */
export function groupsOf(status: Pick<Status, 'laneLimits'>, orders: readonly Order[]): Group[] {
  const items = orders.map((order) => ({ ref: refOfOrder(order), lane: laneOf(status, order), payment: packPayment(order) }))
  const texts = items.filter(({ ref }) => !isNumbered(ref))
  const numbered = items.filter(({ ref }) => isNumbered(ref)).sort((a, b) => (a.ref < b.ref ? -1 : 1))
  const groups: Group[] = []
  for (const [i, { ref, lane, payment }] of texts.entries()) {
    const run = texts[i - 1]?.lane === lane ? groups.pop() : undefined
    groups.push({
      firstRef: zeroHash,
      texts: concat([run?.texts ?? '0x', ref]),
      payments: concat([run?.payments ?? '0x', payment]),
    })
  }
  for (const [i, { ref, lane, payment }] of numbered.entries()) {
    const [before, run] = [numbered[i - 1], groups.at(-1)]
    if (run && before?.lane === lane && refPlus(before.ref, 1) === ref) run.payments = `${run.payments}${payment.slice(2)}`
    else groups.push({ firstRef: ref, texts: '0x', payments: payment })
  }
  return groups
}

/** The gas that a group of `count` payments may need beyond its estimate, whatever else runs before it, under the dearest rules. */
export function spareGasOf(firstRef: Hash, count: number): bigint {
  const pages = isNumbered(firstRef) ? Math.ceil(((numberOf(firstRef) % 128) + count) / 128) : 0
  return gasPerLog + gasOf({ isAmsterdam: true }, parts.runOfNumbers) * BigInt(pages)
}
