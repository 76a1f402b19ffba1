// What is in flight in each lane.
import type { Ledger } from '../client.ts'
import type { Status } from './ledger.ts'
import { valueThrough } from './search.ts'

/** Returns the value that each lane carries. */
export function inFlightOf(outbox: Status, inbox: Status): bigint[] {
  return outbox.outbox.map(({ value }, lane) => {
    const ahead = value - (inbox.cursors[lane]?.value ?? 0n)
    return ahead > 0n ? ahead : 0n
  })
}

type Ahead = { first: number[]; fitting: number[]; unread: boolean[] }

/**
 * Returns `first`, `fitting` and `unread` of a Queue. It takes about two searches for each doubling of the transfers that fit.
 * It mirrors LeastFirst and ReadAhead in the Go package `transfer`.
 */
export async function readAhead(source: Ledger, outbox: Status, inbox: Status): Promise<Ahead> {
  const readLane = async (value: bigint, lane: number): Promise<{ first: number; fitting?: number; isUnread?: boolean }> => {
    const [tip, cursor] = [outbox.outbox[lane], inbox.cursors[lane]]
    if (!tip || !cursor || tip.count <= cursor.count || lane === 0) return { first: 0 }
    const [below, limit] = [Number(outbox.laneLimits[lane - 1]), Number(outbox.laneLimits[lane])]
    const [count, room] = [Number(tip.count - cursor.count), Number(inbox.allowance.dailyRoom[lane])]
    const first = Math.max(below + 1, Number(value) - (count - 1) * limit)
    if (first > room || room >= Number(value)) return { first }
    let fitting = 0
    for (let [fit, tooMany] = [0, count]; fit + 1 < tooMany; ) {
      const n = Math.min(2 * fit + 1, Math.floor((fit + tooMany) / 2))
      const sent = await valueThrough(source, lane, cursor.count + BigInt(n), tip.blockNumber).catch(() => undefined)
      if (sent === undefined) return { first, isUnread: true }
      const next = Math.max(0, Number(sent - cursor.value)) // The cursor's value has the void entries already.
      if (next > room) tooMany = n
      else [fit, fitting] = [n, next]
    }
    return fitting > 0 ? { first, fitting } : { first: room + 1 }
  }
  const lanes = await Promise.all(inFlightOf(outbox, inbox).map(readLane))
  return {
    first: lanes.map(({ first }) => first),
    fitting: lanes.map(({ fitting = 0 }) => fitting),
    unread: lanes.map(({ isUnread = false }) => isUnread),
  }
}
