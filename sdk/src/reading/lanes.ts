// What is in flight in each lane.
import type { Ledger } from '../client.ts'
import type { Status } from './ledger.ts'
import { amountOfEntry } from './search.ts'

/** Returns the value that each lane carries. */
export function inFlightOf(outbox: Status, inbox: Status): bigint[] {
  return outbox.outbox.map(({ value }, lane) => {
    const ahead = value - (inbox.cursors[lane]?.value ?? 0n)
    return ahead > 0n ? ahead : 0n
  })
}

/**
 * Returns the least that the first transfer in flight in each lane can be. It is exact where that decides whether the lane moves,
 * if the node has its log. It mirrors LeastFirst and NeedsFirst in the Go package `transfer`.
 */
export function firstsOf(source: Ledger, outbox: Status, inbox: Status): Promise<number[]> {
  const firstOf = async (value: bigint, lane: number): Promise<number> => {
    const [tip, consumed] = [outbox.outbox[lane], inbox.cursors[lane]?.count ?? 0n]
    if (!tip || tip.count <= consumed || lane === 0) return 0
    const [below, limit] = [Number(outbox.laneLimits[lane - 1]), Number(outbox.laneLimits[lane])]
    const least = Math.max(below + 1, Number(value) - Number(tip.count - consumed - 1n) * limit)
    const room = Number(inbox.allowance.dailyRoom[lane])
    if (least > room || room >= Math.min(Number(value), limit)) return least
    return Number((await amountOfEntry(source, lane, consumed + 1n, tip.blockNumber).catch(() => undefined)) ?? least)
  }
  return Promise.all(inFlightOf(outbox, inbox).map(firstOf))
}
