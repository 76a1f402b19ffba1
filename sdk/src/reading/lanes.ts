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

/** How many of a lane's transfers are read. */
const mostReadAhead = 8

type Ahead = { first: number[]; fitting: number[] }

/**
 * Returns `first` and `fitting` of a Queue. They are exact where that decides how far a lane moves, if the node has the logs.
 * It mirrors LeastFirst and ReadAhead in the Go package `transfer`.
 */
export async function readAhead(source: Ledger, outbox: Status, inbox: Status): Promise<Ahead> {
  const readLane = async (value: bigint, lane: number): Promise<[first: number, fitting: number]> => {
    const [tip, consumed] = [outbox.outbox[lane], inbox.cursors[lane]?.count ?? 0n]
    if (!tip || tip.count <= consumed || lane === 0) return [0, 0]
    const [below, limit] = [Number(outbox.laneLimits[lane - 1]), Number(outbox.laneLimits[lane])]
    let first = Math.max(below + 1, Number(value) - Number(tip.count - consumed - 1n) * limit)
    const room = Number(inbox.allowance.dailyRoom[lane])
    if (first > room || room >= Math.min(Number(value), mostReadAhead * limit)) return [first, 0]
    for (let [place, sum] = [0, 0]; place < mostReadAhead; place++) {
      const amount = Number(
        (await amountOfEntry(source, lane, consumed + BigInt(1 + place), tip.blockNumber).catch(() => 0)) ?? 0,
      )
      if (amount === 0) break
      if (place === 0) first = amount
      if (sum + amount > room) return [first, sum]
      sum += amount
    }
    return [first, 0]
  }
  const lanes = await Promise.all(inFlightOf(outbox, inbox).map(readLane))
  return { first: lanes.map(([first]) => first), fitting: lanes.map(([, fitting]) => fitting) }
}
