// The block that a read rests on, and the one check of whether its node is behind.
import type { Hash } from 'viem'
import { getBlock } from 'viem/actions'
import type { Ledger, Newest, Trestle } from '../client.ts'
import { type AsOf, heightsOf, type ReadOptions } from '../model/blocks.ts'
import type { ErrorCode } from '../model/codes.ts'
import { CannotTellError, RefusedError } from '../model/errors.ts'
import { Company, type UnlessAborted } from '../plumbing/company.ts'
import { type Abortable, nextTick } from '../plumbing/poll.ts'

/** The milliseconds for which a node is given to reach `minBlock`. */
const minBlockPatience = 5000

export type Head = {
  hash: Hash
  parentHash: Hash
  number: bigint
  timestamp: bigint
  baseFeePerGas: bigint | null
  gasLimit: bigint
  /** Whether it has that fork's prices of gas. */
  isAmsterdam: boolean
  /** Such as "Ashgrove block 12". */
  label: string
  asOf: AsOf
  /** Why no answer may rest on this block. A payment still may, since the contracts check it again. */
  behind?: string
  /** What has been read at this block. See `readOnce`. */
  reads: Map<string, Promise<unknown>>
  company: Company
  /** It begins the keys of the company's reads, since routes share the home ledger's blocks. */
  route: string
  unlessAborted: UnlessAborted
}

function readNewest({ node, newest, unlessAborted }: Ledger): Promise<Newest> {
  return unlessAborted(() => newest.joinOrRead('', async () => ({ block: await getBlock(node), company: new Company() })))
}

/** Returns the node's newest block. It waits only if that comes before a payment which the caller must see. */
export async function readHead(trestle: Trestle, ledger: Ledger, { minBlock, signal }: ReadOptions & Abortable): Promise<Head> {
  const { side, name, route, unlessAborted } = ledger
  const least = heightsOf(trestle.seen.minBlock, minBlock)[side] ?? 0
  const giveUpAt = performance.now() + minBlockPatience
  let newest = await readNewest(ledger)
  while (newest.block.number < least && performance.now() < giveUpAt && !signal?.aborted) {
    await nextTick(trestle.pollingInterval, signal)
    newest = await readNewest(ledger)
  }

  const { block, company } = newest
  company.size++
  const { hash, parentHash, number, timestamp, baseFeePerGas } = block
  const gasLimit = block.gasLimit || 2n ** 63n // A block that states none sets no limit, as in the Go client.
  const prices = { baseFeePerGas, gasLimit, isAmsterdam: Boolean(Object(block).blockAccessListHash) } // EIP-7928 came with it.
  const time = new Date(1000 * Number(timestamp)).toISOString().replace('.000', '')
  const asOf = { [side]: Number(number), [`${side}_hash`]: hash, [`${side}_time`]: time, time }
  const reading = { reads: new Map(), company, route: route.name, unlessAborted }
  const head = { hash, parentHash, number, timestamp, ...prices, label: `${name} block ${number}`, asOf, ...reading }
  const age = Math.round(Date.now() / 1000 - Number(timestamp))
  if (age > trestle.maxHeadAge) return { ...head, behind: `the node's newest block of ${name} is ${age} seconds old` }
  return number < least ? { ...head, behind: `the node has not reached ${name} block ${least}` } : head
}

/** Lets the checks that rest on one block share a read. The key must say all that the read depends on. */
export function readOnce<T>({ reads, company, route, unlessAborted }: Head, key: string, read: () => Promise<T>): Promise<T> {
  if (!reads.has(key)) reads.set(key, company.share(`${route} ${key}`, read, unlessAborted))
  return reads.get(key) as Promise<T>
}

/** Lets concurrent calls ask about their items in one read. Its result may cover other calls' items too. */
export function readTogether<Item, T>(
  { company, route, unlessAborted }: Head,
  key: string,
  items: readonly Item[],
  read: (items: readonly Item[]) => Promise<T>,
): Promise<T> {
  return company.gather(`${route} ${key}`, items, read, unlessAborted)
}

/** Returns the same block for reads of another route's contracts. */
export function headFor(head: Head, route: string): Promise<Head> {
  const key = `route ${route}`
  if (!head.reads.has(key)) head.reads.set(key, Promise.resolve({ ...head, route, reads: new Map() }))
  return head.reads.get(key) as Promise<Head>
}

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
