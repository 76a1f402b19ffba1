// All that the SDK knows of version 1 (release 0.1.0): how to find the payments of a bridge that this one has taken over.
import { type Address, concat, type Hash, keccak256, parseAbi, parseAbiItem, size, zeroAddress, zeroHash } from 'viem'
import { getLogs, readContract } from 'viem/actions'
import type { Ledger } from '../client.ts'
import { field, missingLog, type Payment, placeOf } from '../model/payment.ts'
import { Semaphore } from '../plumbing/semaphore.ts'
import type { Head } from './head.ts'
import { statusOf, waiting } from './ledger.ts'

const abi = parseAbi([
  'function predecessor() view returns (address)',
  'function oldBatches(address) view returns (bytes32)',
  'function oldReferences() view returns (address)',
  'function historyOf(address) view returns ((bytes32 batches, uint64 lastBatchAt, bytes24 singles))',
])
const queued = parseAbiItem(
  'event Queued(uint8 indexed lane, uint64 indexed chunk, address indexed sender, (uint64, uint128, uint64, bytes32) previous, bytes records)',
)
const batchSent = parseAbiItem(
  'event BatchSent(address indexed sender, address endpoint, uint256 size, (bytes32 batches, uint64 lastBatchAt, bytes24 singles) previous)',
)
/** A record is a kind (1), a sender (20), a recipient (20), an amount (6), a detail (5) and a reference (32). */
const recordSize = 84
const refundKind = '0x03'

/** The hash that a call must name, and the payments of the batches in it. Version 1 let a careless batch repeat a reference. */
export type OldBatches = { hash: Hash; payments: Map<Hash, Payment[]> }

/** A reading that has got as far back as `unread`, and can go on from there after a failure. */
type Reading = OldBatches & { turn: Semaphore; unread?: Unread }
type Unread = { record: Address; batches: Hash; lastBatchAt: bigint }

/** A call with a signal has its own copy of a client's ledger, with the same chain. */
const kept = new WeakMap<Ledger['node']['chain'], Map<string, Reading>>()

/** Reads a sender's old batches, once for each client. They are frozen from the handover on. */
export async function oldBatchesOf(ledger: Ledger, sender: Address, head: Head): Promise<OldBatches> {
  const { phase, contracts } = await statusOf(ledger, head)
  const [readings, key] = [kept.get(ledger.node.chain) ?? new Map<string, Reading>(), sender.toLowerCase()]
  const reading: Reading = readings.get(key) ?? { hash: zeroHash, payments: new Map(), turn: new Semaphore(1) }
  if (phase !== waiting) kept.set(ledger.node.chain, readings.set(key, reading))
  await reading.turn.run(async () => {
    if (!reading.unread) {
      const [{ node }, at] = [ledger, { address: contracts.references, abi, blockHash: head.hash }]
      reading.hash = await readContract(node, { ...at, functionName: 'oldBatches', args: [sender] })
      if (reading.hash === zeroHash) return void readings.delete(key)
      const record = await readContract(node, { ...at, functionName: 'oldReferences' })
      const { lastBatchAt } = await readContract(node, { ...at, address: record, functionName: 'historyOf', args: [sender] })
      reading.unread = { record, batches: reading.hash, lastBatchAt }
    }
    while (reading.unread.batches !== zeroHash) reading.unread = await readBlock(ledger, sender, reading.unread, reading.payments)
  })
  return reading
}

/**
 * Adds the batches of the newest unread block to `found`, all or none, and returns what is left.
 *
 * SECURITY: each batch must extend the hash before it to the hash after it, starting from the contract's own. So a node that
 * leaves out a log causes an error, and cannot make a paid reference look unpaid.
 */
async function readBlock(ledger: Ledger, sender: Address, unread: Unread, found: Reading['payments']): Promise<Unread> {
  const { record: address, lastBatchAt: block } = unread
  const query = { address, event: batchSent, args: { sender }, fromBlock: block, toBlock: block, strict: true } as const
  const logs = await getLogs(ledger.node, query)
  const ends = [...new Set(logs.map(({ args }) => args.endpoint))]
  const sent = (await Promise.all(ends.map((end) => queuedIn(ledger, end, sender, block)))).flat()
  let rest = unread
  const batches = logs.reverse().map((log) => {
    const [{ args }, { position }] = [log, placeOf(log)]
    // A batch's payments are the last that its sender queued before its BatchSent event.
    sent.length = sent.findLastIndex((payment) => payment.position < position) + 1
    const payments = sent.slice(-Number(args.size))
    const hash = keccak256(concat([args.previous.batches, ...payments.map(({ ref }) => ref)]))
    if (hash !== rest.batches) throw missingLog(ledger.name, block)
    rest = { ...rest, ...args.previous }
    return payments
  })
  if (rest.lastBatchAt === block) throw missingLog(ledger.name, block)

  for (const payment of batches.flat()) {
    if (!found.has(payment.ref)) found.set(payment.ref, [])
    found.get(payment.ref)?.push(payment)
  }
  return rest
}

/** Returns what a sender queued in one block at any end of version 1. */
export async function oldPaymentsIn(ledger: Ledger, sender: Address, block: bigint, head: Head): Promise<Payment[]> {
  const found: Payment[][] = []
  for (let end = ledger.earlier_bridges?.[0] ?? ledger.bridge; ; ) {
    end = await readContract(ledger.node, { address: end, abi, functionName: 'predecessor', blockHash: head.hash })
    if (end === zeroAddress) return found.flat()
    found.push(await queuedIn(ledger, end, sender, block))
  }
}

async function queuedIn({ node }: Ledger, address: Address, sender: Address, block: bigint): Promise<Payment[]> {
  const logs = await getLogs(node, { address, event: queued, args: { sender }, fromBlock: block, toBlock: block, strict: true })
  return logs.flatMap(({ args: { lane, records }, ...log }) =>
    Array.from({ length: size(records) / recordSize }, (_, i) => field(records, i * recordSize, recordSize))
      .filter((record) => field(record, 0, 1) !== refundKind) // A refund names the deposit's recipient as its sender.
      .map((record) => ({
        ref: field(record, 52, 32),
        recipient: field(record, 21, 20),
        amount: BigInt(field(record, 41, 6)),
        lane,
        ...placeOf(log),
      })),
  )
}
