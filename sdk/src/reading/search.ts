// Finds the payment behind a paid reference in the ledger's logs. IOutbox.sol has their layout, and IReferences.sol the search.
import {
  type Address,
  getAbiItem,
  type Hash,
  type Hex,
  isAddressEqual,
  type Log,
  parseEventLogs,
  size,
  zeroAddress,
  zeroHash,
} from 'viem'
import { getLogs } from 'viem/actions'
import type { Ledger } from '../client.ts'
import { minterAbi, referencesAbi, vaultAbi } from '../generated/abi.ts'
import { endsOf } from '../model/deployment.ts'
import { isInWindow, isNumbered, isSameSeries, numberedRef, refPlus, windowSeries } from '../model/numbered.ts'
import {
  field,
  kinds,
  type MinedLog,
  missingLog,
  type Payment,
  paymentSize,
  placeOf,
  type SeriesInBlock,
} from '../model/payment.ts'
import { type Head, readOnce } from './head.ts'
import { statusOf } from './ledger.ts'
import { oldPaymentsIn } from './version1.ts'

const queued = getAbiItem({ abi: vaultAbi, name: 'Queued' })
const paid = getAbiItem({ abi: minterAbi, name: 'Paid' })
const cancelled = getAbiItem({ abi: referencesAbi, name: 'Cancelled' })
const runNoteSize = 37
const signedNoteSize = 29

/** One use of a reference. `usedBefore` is the next block to search for an earlier one of its series. */
type Trace = { ref: Hash; usedBefore: bigint; payment?: Payment }

/** It reads at most 64 blocks, or 127 in a window, however old the reference is. Searches at one head share what they read. */
export async function findPayments(
  ledger: Ledger,
  owner: Address,
  ref: Hash,
  searchFrom: bigint,
  head: Head,
): Promise<Payment[]> {
  let block = searchFrom
  for (;;) {
    const key = `uses by ${owner} of ${isNumbered(ref) ? ref.slice(0, -12) : 'texts'} in ${block}`
    const { payments, before } = await readOnce(head, key, () => seriesIn(ledger, owner, ref, block, head))
    const payment = payments.get(ref)
    if (payment) return [payment]
    if (before === 0n) break
    block = before
  }
  const old = isNumbered(ref)
    ? []
    : await readOnce(head, `old uses by ${owner} in ${block}`, () => oldPaymentsIn(ledger, owner, block, head))
  if (!old.some((payment) => payment.ref === ref)) throw missingLog(ledger.name, block)
  return old.filter((payment) => payment.ref === ref)
}

async function seriesIn(ledger: Ledger, owner: Address, ref: Hash, block: bigint, head: Head): Promise<SeriesInBlock> {
  const query = { address: endsOf(ledger), fromBlock: block, toBlock: block, strict: true } as const
  const isMinter = ledger.side === 'brindle'
  const senders = isMinter && isInWindow(ref) ? [owner, zeroAddress] : [owner]
  const [crossing, instant, cancellations] = await Promise.all([
    getLogs(ledger.node, { ...query, event: queued, args: { sender: senders } }),
    isMinter ? getLogs(ledger.node, { ...query, event: paid, args: { sender: owner } }) : [],
    isNumbered(ref) ? cancelledIn(ledger, owner, block, block, head) : [],
  ])
  const traces = [
    ...queuedBy(ledger, owner, crossing),
    ...instant.flatMap(({ args, ...log }) => paidAtOnce(args, log)),
    ...cancellations,
  ]
  let before = 0n
  for (const trace of traces) {
    if (trace.usedBefore > before && trace.usedBefore < block && isSameSeries(trace.ref, ref)) before = trace.usedBefore
  }
  return { payments: new Map(traces.map((trace) => [trace.ref, trace.payment])), before }
}

/** Returns the value of a lane's first entries, from a block in which the lane changed no earlier. It gives up after about a day's blocks. */
export async function valueThrough(ledger: Ledger, lane: number, count: bigint, block: bigint): Promise<bigint | undefined> {
  const [span, mostSteps] = [200n, 40]
  for (let [toBlock, step] = [block, 0]; step < mostSteps; step++) {
    const fromBlock = toBlock > span ? toBlock - span : 0n
    const query = { address: endsOf(ledger), event: queued, args: { lane }, fromBlock, toBlock, strict: true } as const
    const logs = await getLogs(ledger.node, query)
    const holder = logs.filter(({ args }) => args.previous.count <= count).pop()
    if (holder) {
      const { previous, items } = holder.args
      const payments = Array.from({ length: Number(count - previous.count) }, (_, i) => paymentAt(items, i, zeroHash, holder))
      return payments.reduce((value, { amount }) => value + amount, previous.value)
    }
    if (!logs[0]) break
    toBlock = logs[0].args.previous.blockNumber
  }
  return undefined
}

export async function cancelledIn(
  ledger: Ledger,
  owner: Address,
  fromBlock: bigint,
  toBlock: bigint,
  head: Head,
): Promise<Trace[]> {
  const address = (await statusOf(ledger, head)).contracts.references
  const logs = await getLogs(ledger.node, { address, event: cancelled, args: { owner }, fromBlock, toBlock, strict: true })
  return logs.map(({ args }) => args)
}

/** Returns the references under which some logs show that an owner's money was sent across. */
export function queuedBy(ledger: Ledger, owner: Address, logs: Log<bigint, number, false>[]): Trace[] {
  const traces: Trace[] = []
  for (const { args, ...log } of parseEventLogs({ abi: [queued], logs, args: { sender: [owner, zeroAddress] } })) {
    const { sender, lane, head, items } = args
    const [kind, count] = [Number(field(head, 0, 1)), Number(field(head, 26, 2))]
    if (kind === kinds.onwardDeposit) continue // Its note has no references.
    const lastChain = kind === kinds.onwardBurn ? Number(field(head, 21, 5)) : undefined
    const note = field(items, count * paymentSize, size(items))
    if (note === '0x' || !endsOf(ledger).some((end) => isAddressEqual(end, log.address))) continue
    for (let i = 0; i < count; i++) {
      const trace = sender === zeroAddress ? signedNote(field(note, i * signedNoteSize, signedNoteSize), owner) : ownNote(note, i)
      if (trace) traces.push({ ...trace, payment: { ...paymentAt(items, i, trace.ref, log), lane, lastChain } })
    }
  }
  return traces
}

function ownNote(note: Hex, i: number): Trace {
  if (size(note) !== runNoteSize) return { ref: field(note, 32 * i, 32), usedBefore: 0n }
  return { ref: refPlus(field(note, 0, 32), i), usedBefore: BigInt(field(note, 32, 5)) }
}

function signedNote(note: Hex, owner: Address): Trace | undefined {
  if (field(note, 0, 20) !== owner.toLowerCase()) return undefined
  return {
    ref: numberedRef({ series: windowSeries, number: Number(field(note, 20, 4)) }),
    usedBefore: BigInt(field(note, 24, 5)),
  }
}

type PaidGroup = { firstRef: Hash; usedBefore: bigint; payments: Hex; texts: Hex }

function paidAtOnce({ firstRef, usedBefore, payments, texts }: PaidGroup, log: MinedLog): Trace[] {
  if (firstRef === zeroHash && texts === '0x') return []
  return Array.from({ length: size(payments) / paymentSize }, (_, i) => {
    const ref = texts === '0x' ? refPlus(firstRef, i) : field(texts, 32 * i, 32)
    return { ref, usedBefore, payment: paymentAt(payments, i, ref, log) }
  })
}

function paymentAt(payments: Hex, i: number, ref: Hash, log: MinedLog): Payment {
  const start = i * paymentSize
  return { ref, recipient: field(payments, start, 20), amount: BigInt(field(payments, start + 20, 5)), ...placeOf(log) }
}
