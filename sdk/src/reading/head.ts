// The block that a read rests on, and the one check of whether its node is behind.
import type { Hash } from 'viem'
import { getBlock } from 'viem/actions'
import type { Ledger, Trestle } from '../client.ts'
import { type AsOf, heightsOf, type ReadOptions } from '../model/blocks.ts'
import type { ErrorCode } from '../model/codes.ts'
import { CannotTellError, RefusedError } from '../model/errors.ts'
import { type Abortable, nextTick } from '../plumbing/poll.ts'

/** The milliseconds for which a node is given to reach `minBlock`. */
const minBlockPatience = 5000

export type Head = {
  hash: Hash
  parentHash: Hash
  number: bigint
  timestamp: bigint
  baseFeePerGas: bigint | null
  /** Such as "Ashgrove block 12". */
  label: string
  asOf: AsOf
  /** Why no answer may rest on this block. A payment still may, since the contracts check it again. */
  behind?: string
  /** What has been read at this block. See `readOnce`. */
  reads: Map<string, Promise<unknown>>
}

/** Returns the node's newest block. It waits only if that comes before a payment which the caller must see. */
export async function readHead(trestle: Trestle, ledger: Ledger, { minBlock, signal }: ReadOptions & Abortable): Promise<Head> {
  const { node, side, name } = ledger
  const least = heightsOf(trestle.seen.minBlock, minBlock)[side] ?? 0
  const giveUpAt = performance.now() + minBlockPatience
  let block = await getBlock(node)
  while (block.number < least && performance.now() < giveUpAt && !signal?.aborted) {
    await nextTick(trestle.pollingInterval, signal)
    block = await getBlock(node)
  }

  const { hash, parentHash, number, timestamp, baseFeePerGas } = block
  const time = new Date(1000 * Number(timestamp)).toISOString().replace('.000', '')
  const asOf = { [side]: Number(number), [`${side}_hash`]: hash, [`${side}_time`]: time, time }
  const head = { hash, parentHash, number, timestamp, baseFeePerGas, label: `${name} block ${number}`, asOf, reads: new Map() }
  const age = Math.round(Date.now() / 1000 - Number(timestamp))
  if (age > trestle.maxHeadAge) return { ...head, behind: `the node's newest block of ${name} is ${age} seconds old` }
  return number < least ? { ...head, behind: `the node has not reached ${name} block ${least}` } : head
}

/** Lets the checks that rest on one block share a read. The key must say all that the read depends on. */
export function readOnce<T>({ reads }: Head, key: string, read: () => Promise<T>): Promise<T> {
  if (!reads.has(key)) reads.set(key, read())
  return reads.get(key) as Promise<T>
}

/** Returns the same block for reads of another route's contracts. */
export const headFor = (head: Head, route: string): Promise<Head> =>
  readOnce(head, `route ${route}`, async () => ({ ...head, reads: new Map() }))

/** Throws that something is not known, if the node is behind. */
export function checkCurrent({ behind }: Head, what: string): void {
  if (behind) throw new CannotTellError(`${what} is not known, because ${behind}.`)
}

/** Refuses an order for what a block shows. */
export function refuse(head: Head, code: ErrorCode, reason: string): never {
  refuseWith(head, new RefusedError(reason, { code }))
}

export function refuseWith(head: Head, refusal: RefusedError): never {
  refusal.message += ` That is as of ${head.label}.`
  refusal.asOf = head.asOf
  checkCurrent(head, `${refusal.message} Whether it still holds`)
  throw refusal
}
