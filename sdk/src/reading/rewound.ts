// Reads the deliveries that a repair has rewound. IInbox.sol and IDelivery.sol have the logs, and Wire.sol their layout.
import { type Address, decodeFunctionData, getAbiItem, type Hash, type Hex, size, zeroAddress } from 'viem'
import { getBlock, getLogs } from 'viem/actions'
import type { Ledger } from '../client.ts'
import { inboxAbi, vaultAbi } from '../generated/abi.ts'
import { endsOf } from '../model/deployment.ts'
import { type Delivery, field, kinds, missingLog, paymentSize, type Rewound } from '../model/payment.ts'
import { type Head, readOnce } from './head.ts'
import type { Status } from './ledger.ts'

const repaired = getAbiItem({ abi: inboxAbi, name: 'Repaired' })
const delivered = getAbiItem({ abi: vaultAbi, name: 'Delivered' })
const recipients = getAbiItem({ abi: vaultAbi, name: 'Recipients' })
const [segmentSize, releaseSize, addressSize] = [28, 7, 20]
/** The blocks of one request for logs. */
const span = 200n

/** A ledger at one of its blocks. */
export type View = { ledger: Ledger; head: Head; status: Status }

export const keyOf = (recipient: Address, amount: bigint): string => `${amount} to ${recipient.toLowerCase()}`

type Tally = { count: bigint; blockNumber: bigint }
/** `previous` has the cursors that it found, and `counts` is where it put them. */
type Repair = { blockHash: Hash; earlierBlock: bigint; previous: readonly Tally[]; counts: bigint[] }

/** Returns a block's time, in milliseconds since 1970. */
export function timeOf({ ledger, head }: View, blockNumber: bigint): Promise<number> {
  return readOnce(
    head,
    `time of ${blockNumber}`,
    async () => 1000 * Number((await getBlock(ledger.node, { blockNumber })).timestamp),
  )
}

/** Returns what each repair from a time on has rewound. A client reads each one's deliveries once. */
export async function rewoundSince(view: View, since: number): Promise<Rewound[]> {
  const [{ ledger, head, status }, found] = [view, [] as Rewound[]]
  for (let [epoch, block] = [status.epoch, status.repairedAt]; epoch > 0n && (await timeOf(view, block)) >= since; epoch--) {
    const repair = await repairAt(view, epoch, block)
    const key = `repair ${epoch} in ${repair.blockHash}`
    const read = () => ledger.rewinding.joinOrRead(key, () => rewoundBy(view, repair, epoch))
    const rewound = ledger.rewound.get(key) ?? (await readOnce(head, key, read))
    ledger.rewound.set(key, rewound)
    found.push(rewound)
    block = repair.earlierBlock
  }
  return found
}

/** Returns the repair that began an epoch. */
function repairAt({ ledger, head }: View, epoch: bigint, block: bigint): Promise<Repair> {
  return readOnce(head, `repair ${epoch}`, async () => {
    const query = { address: ledger.inbox, event: repaired, args: { epoch }, strict: true } as const
    const [log] = await getLogs(ledger.node, { ...query, fromBlock: block, toBlock: block })
    const call = log && decodeFunctionData({ abi: inboxAbi, data: log.args.call })
    if (!log || call?.functionName !== 'repair') throw missingLog(ledger.name, block)
    const counts = call.args[0].cursors.map(({ count }) => count)
    return { blockHash: log.blockHash, earlierBlock: log.args.previousRepairAt, previous: log.args.previous, counts }
  })
}

async function rewoundBy(view: View, repair: Repair, epoch: bigint): Promise<Rewound> {
  const rewound: Rewound = new Map()
  for (const [lane, kept] of repair.counts.entries()) {
    // The entries may have been delivered in several epochs, each of which began where its repair put the cursor.
    let [closing, end] = [repair, repair.previous[lane]?.count ?? 0n]
    for (let began = epoch - 1n; end > kept; began--) {
      const opening = began > 0n ? await repairAt(view, began, closing.earlierBlock) : undefined
      const start = most(kept, opening?.counts[lane] ?? 0n)
      const blocks = { first: closing.earlierBlock, last: closing.previous[lane]?.blockNumber ?? 0n }
      for await (const each of deliveries(view.ledger, lane, start, end, blocks)) {
        const key = keyOf(each.recipient, each.amount)
        if (!rewound.get(key)?.push(each)) rewound.set(key, [each])
      }
      closing = opening ?? closing
      if (start < end) end = start
    }
  }
  return rewound
}

const most = (a: bigint, b: bigint): bigint => (a > b ? a : b)

/** Yields a lane's entries after the number `start` and up to `end`, which some blocks have delivered. */
async function* deliveries(
  ledger: Ledger,
  lane: number,
  start: bigint,
  end: bigint,
  blocks: { first: bigint; last: bigint },
): AsyncGenerator<Delivery> {
  for (let [next, toBlock] = [end, blocks.last]; next > start; ) {
    const query = { address: endsOf(ledger), fromBlock: most(blocks.first, toBlock - span), toBlock, strict: true } as const
    const [logs, tables] = await Promise.all([
      getLogs(ledger.node, { ...query, event: delivered, args: { lane } }),
      ledger.side === 'ashgrove' ? getLogs(ledger.node, { ...query, event: recipients }) : undefined,
    ])
    for (const { args, transactionHash, blockNumber } of logs.reverse()) {
      const { count } = args.previous
      if (next <= start || count >= next) continue
      const table = tables?.find((each) => each.args.hash === args.table)?.args.table
      const entries = tables && !table ? [] : entriesOf(args.segments, table, transactionHash)
      if (count + BigInt(entries.length) < next) throw missingLog(ledger.name, blockNumber)
      yield* entries.slice(Number(most(start - count, 0n)), Number(next - count))
      next = count
    }
    const earlier = logs.at(-1)?.args.previous.blockNumber ?? toBlock
    if (next > start && earlier >= toBlock) throw missingLog(ledger.name, toBlock)
    toBlock = earlier
  }
}

/** Unpacks some segments. At the Vault, an item names its recipient by a row of a table, unless it is an onward burn. */
export function entriesOf(segments: Hex, table: Hex | undefined, tx: Hash): Delivery[] {
  const entries: Delivery[] = []
  for (let at = 0; at < size(segments); ) {
    const [kind, count] = [Number(field(segments, at, 1)), Number(field(segments, at + 26, 2))]
    const isOnward = kind === kinds.onwardBurn
    const sender = isOnward || kind === kinds.fastDeposit ? zeroAddress : field(segments, at + 1, addressSize)
    const rows = isOnward ? undefined : table
    const itemSize = rows ? releaseSize : paymentSize + (isOnward ? addressSize : 0)
    at += segmentSize
    for (let i = 0; i < count; i++, at += itemSize) {
      const recipient = rows
        ? field(rows, addressSize * Number(field(segments, at, 2)), addressSize)
        : field(segments, at + itemSize - paymentSize, addressSize)
      entries.push({ sender, recipient, amount: BigInt(field(segments, at + itemSize - 5, 5)), tx })
    }
  }
  return entries
}
