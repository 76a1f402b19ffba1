// What is in flight in each lane.
import type { ContractFunctionParameters } from 'viem'
import type { Ledger } from '../client.ts'
import { inboxAbi } from '../generated/abi.ts'
import type { Head } from './head.ts'
import type { Status } from './ledger.ts'
import { readMany } from './multicall.ts'
import { valueThrough } from './search.ts'

/** Returns the value that each lane carries. */
export function inFlightOf(outbox: Status, inbox: Status): bigint[] {
  return outbox.outbox.map(({ value }, lane) => {
    const ahead = value - (inbox.cursors[lane]?.value ?? 0n)
    return ahead > 0n ? ahead : 0n
  })
}

const chunkSize = 256n

/** Returns the numbers of a lane's void entries, after one number and up to another. */
type Voids = (lane: number, after: bigint, last: bigint) => Promise<bigint[]>

/** Reads the void entries of a ledger's inbox. */
export function voidsOf(ledger: Ledger, head: Head): Voids {
  return async (lane, after, last) => {
    const first = after / chunkSize
    const chunks = Array.from({ length: Number((last - 1n) / chunkSize - first) + 1 }, (_, i) => first + BigInt(i))
    const words = await readMany<ContractFunctionParameters[]>(
      ledger,
      head.hash,
      chunks.map((chunk) => ({ address: ledger.inbox, abi: inboxAbi, functionName: 'voids', args: [lane, chunk] })),
    )
    return words.flatMap(({ result, error }, i) => {
      if (error) throw error
      const bits = [...(result as bigint).toString(2)].reverse()
      const numbers = bits.flatMap((bit, place) => (bit === '1' ? (first + BigInt(i)) * chunkSize + BigInt(place + 1) : []))
      return numbers.filter((number) => after < number && number <= last)
    })
  }
}

type Ahead = { first: number[]; fitting: number[]; unread: boolean[] }

/**
 * Returns `first`, `fitting` and `unread` of a Queue. It takes about two searches for each doubling of the transfers that fit.
 * It mirrors LeastFirst and ReadAhead in the Go package `transfer`.
 */
export async function readAhead(source: Ledger, outbox: Status, inbox: Status, voids: Voids): Promise<Ahead> {
  const readLane = async (value: bigint, lane: number): Promise<{ first: number; fitting?: number; isUnread?: boolean }> => {
    const [tip, cursor] = [outbox.outbox[lane], inbox.cursors[lane]]
    if (!tip || !cursor || tip.count <= cursor.count || lane === 0) return { first: 0 }
    const [below, limit] = [Number(outbox.laneLimits[lane - 1]), Number(outbox.laneLimits[lane])]
    const [count, room] = [Number(tip.count - cursor.count), Number(inbox.allowance.dailyRoom[lane])]
    const first = Math.max(below + 1, Number(value) - (count - 1) * limit)
    if (first > room || room >= Number(value)) return { first }
    const through = (number: bigint) => valueThrough(source, lane, number, tip.blockNumber).catch(() => undefined)
    const marked = inbox.epoch > 0n ? await voids(lane, cursor.count, tip.count).catch(() => undefined) : []
    if (!marked) return { first, isUnread: true }
    const voided = new Map<bigint, bigint>()
    for (const number of marked) {
      const [before, after] = await Promise.all([through(number - 1n), through(number)])
      if (before === undefined || after === undefined) return { first, isUnread: true }
      voided.set(number, after - before)
    }
    let fitting = 0
    for (let [fit, tooMany] = [0, count]; fit + 1 < tooMany; ) {
      const n = Math.min(2 * fit + 1, Math.floor((fit + tooMany) / 2))
      const last = cursor.count + BigInt(n)
      const sent = await through(last)
      if (sent === undefined) return { first, isUnread: true }
      // The cursor's value has the void entries already, even those behind.
      const behind = [...voided].reduce((sum, [number, amount]) => (number > last ? sum + amount : sum), 0n)
      const next = Math.max(0, Number(sent + behind - cursor.value))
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
