// Reads what a sender has paid from the ledger's logs.
import {
  type Address,
  concat,
  getAbiItem,
  getAddress,
  type Hash,
  type Hex,
  isAddressEqual,
  keccak256,
  type Log,
  parseEventLogs,
  size,
  slice,
  zeroHash,
} from 'viem'
import { getLogs } from 'viem/actions'
import type { Ledger } from './client.ts'
import { referencesAbi, vaultAbi } from './generated/abi.ts'

/** A sender's record in the References contract. */
export type History = { batches: Hash; lastBatchAt: bigint; authorizations: Hex }

/** One transfer that a sender queued. `endpoint` is the version of the bridge that logged it. */
export type Payment = {
  ref: Hash
  recipient: Address
  amount: bigint
  lane: number
  tx: Hash
  block: bigint
  blockHash: Hash
  logIndex: number
  endpoint: Address
}

const queued = getAbiItem({ abi: vaultAbi, name: 'Queued' })
const batchSent = getAbiItem({ abi: referencesAbi, name: 'BatchSent' })
/** A record is an entry, whose layout is in Entries.sol, and then its reference. */
const recordSize = 84
const refundKind = '0x03'

const parallelReads = 16
/** A search starts with ranges that nearly every provider allows, and widens them while the node agrees. */
const commonSpan = 2_000
const maxSpan = 128_000

/** Splits requests into groups that may be open at once. */
export function* inGroups<Item>(items: readonly Item[], size = parallelReads): Generator<Item[]> {
  for (let i = 0; i < items.length; i += size) yield items.slice(i, i + size)
}

export function missingLog({ name }: Ledger, block?: bigint): Error {
  return new Error(`The node of ${name} lacks the log of a payment in block ${block}. Try again, or use a node with old logs.`)
}

/** Returns what a sender queued in one block, in order. */
export async function sentIn({ node }: Ledger, endpoint: Address, sender: Address, block: bigint): Promise<Payment[]> {
  const query = { address: endpoint, event: queued, args: { sender }, fromBlock: block, toBlock: block, strict: true } as const
  const logs = await getLogs(node, query)
  return paymentsIn(logs, endpoint, sender)
}

/** Returns what some logs show that a sender queued, in order. */
export function paymentsIn(logs: Log<bigint, number, false>[], endpoint: Address, sender: Address): Payment[] {
  const payments: Payment[] = []
  for (const log of parseEventLogs({ abi: [queued], logs, args: { sender } })) {
    const { address, args, transactionHash: tx, blockNumber: block, blockHash, logIndex } = log
    if (!isAddressEqual(address, endpoint)) continue
    for (let start = 0; start < size(args.records); start += recordSize) {
      const field = (from: number, to: number) => slice(args.records, start + from, start + to)
      if (field(0, 1) === refundKind) continue // A refund names the deposit's recipient as its sender.
      const [recipient, amount, ref] = [getAddress(field(21, 41)), BigInt(field(41, 47)), field(52, recordSize)]
      payments.push({ ref, recipient, amount, lane: args.lane, tx, block, blockHash, logIndex, endpoint })
    }
  }
  return payments
}

type Search = {
  references: Address
  sender: Address
  /** The search stops at the history with this hash. */
  known: Hash
}

/**
 * Yields the transfers of each batch in a sender's history, newest first.
 *
 * SECURITY: each batch must extend the hash before it to the hash after it, starting from the contract's own. So a node that
 * lags or leaves out a log causes an error, and cannot make a paid reference look unpaid.
 */
export async function* batchesOf(ledger: Ledger, history: History, search: Search): AsyncGenerator<Payment[]> {
  let at = history
  const isOver = () => at.batches === search.known || at.batches === zeroHash
  const readBack = batchReader(ledger, search)
  let found: Awaited<ReturnType<typeof readBack>> = []
  while (!isOver()) {
    if (found.length === 0) found = await readBack(Number(at.lastBatchAt))
    if (found.length === 0) throw missingLog(ledger, at.lastBatchAt)

    const group = found.splice(0, parallelReads).map(async ({ args, blockNumber, logIndex }) => {
      const sent = await sentIn(ledger, args.endpoint, search.sender, blockNumber)
      // A batch's transfers are the last that its sender queued before its BatchSent event.
      return { previous: args.previous, payments: sent.filter((each) => each.logIndex < logIndex).slice(-Number(args.size)) }
    })
    for (const { previous, payments } of await Promise.all(group)) {
      if (keccak256(concat([previous.batches, ...payments.map(({ ref }) => ref)])) !== at.batches) {
        throw missingLog(ledger, at.lastBatchAt)
      }
      at = previous
      yield payments
      if (isOver()) return
    }
  }
}

/** Returns a function that reads the BatchSent events of some ranges that end with a block, newest first. */
function batchReader({ node }: Ledger, { references: address, sender }: Search) {
  let [span, widest, ranges] = [commonSpan, maxSpan, 1]
  const read = (end: number) => {
    const [fromBlock, toBlock] = [BigInt(Math.max(0, end - span + 1)), BigInt(end)]
    return getLogs(node, { address, event: batchSent, args: { sender }, fromBlock, toBlock, strict: true })
  }
  return async (block: number) => {
    for (;;) {
      const ends = Array.from({ length: ranges }, (_, i) => block - i * span).filter((end) => end >= 0)
      try {
        const logs = (await Promise.all(ends.map(read))).flatMap((page) => page.reverse())
        span = Math.min(4 * span, widest)
        ranges = Math.min(4 * ranges, parallelReads, logs.length) // Where batches are far apart, more ranges would be empty.
        return logs
      } catch (error) {
        // Providers word their limits in too many ways to tell them from other errors, so any error narrows the range.
        if (span === 1) throw error
        span = Math.ceil(span / 4)
        widest = span
      }
    }
  }
}
