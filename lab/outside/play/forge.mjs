// What it takes to make a delivery of one's own, true or false.
import { concat, toEventSelector, toHex, zeroAddress } from 'viem'
import { rpc } from './ask.mjs'
import { decode } from './blocks.mjs'
import { abi, checkpointStatement, fold, packHeader, packPayment } from './wire.mjs'

const NO_LIMIT = 2 ** 32 - 1
const QUEUED = toEventSelector(abi.find(({ name }) => name === 'Queued'))

/** An entry that nobody queued, for the inbox on `ledger`. */
export const invented = (ledger, sender, amount, recipient = sender) =>
  ledger === 'brindle' ? { kind: 1, sender, recipient, amount, detail: 2 ** 32 } : { kind: 2, sender: zeroAddress, recipient, amount, detail: 0 }

export const sign = async (key, end, epoch, lanes) => ({ by: key.address, signature: await key.signTypedData(checkpointStatement(end, epoch, lanes)) })

/** Neighbours with the same header share a segment. */
function segmentsOf(entries, packItem) {
  const segments = []
  for (const entry of entries) {
    const header = packHeader(entry)
    if (segments.at(-1)?.header !== header) segments.push({ header, items: [] })
    segments.at(-1).items.push(packItem(entry))
  }
  return concat(['0x', ...segments.flatMap(({ header, items }) => [header, toHex(items.length, { size: 2 }), ...items])])
}

/** The arguments of `deliver` at `end`, from each lane's entries after `cursors`. */
export function delivery(end, checkpoint, signed, cursors, lanes, limit = NO_LIMIT) {
  const signatures = concat(signed.toSorted((a, b) => (BigInt(a.by) < BigInt(b.by) ? -1 : 1)).map(({ signature }) => signature))
  const runs = (packItem) => lanes.map((entries, lane) => ({ attestation: 0, start: cursors[lane].count, limit, segments: segmentsOf(entries, packItem) }))
  if (end.ledger === 'brindle') return [[{ checkpoint, signatures }], runs(packPayment)]
  const table = [...new Set(lanes.flat().map(({ recipient }) => recipient.toLowerCase()))]
  const packRelease = ({ recipient, amount }) => concat([toHex(table.indexOf(recipient.toLowerCase()), { size: 2 }), toHex(amount, { size: 5 })])
  return [[{ checkpoint, signatures }], runs(packRelease), concat(['0x', ...table])]
}

/** A delivery of any entries at all, signed by `keys`. */
export async function forgery(end, keys, epoch, cursors, lanes, limit) {
  const checkpoint = cursors.map((cursor, lane) => fold(cursor, lanes[lane]))
  return delivery(end, checkpoint, await Promise.all(keys.map((key) => sign(key, end, epoch, checkpoint))), cursors, lanes, limit)
}

/** Overrides for a simulation whose caller wins every block, so that the Slot's refusal cannot pass for another. */
export const withoutSlot = ({ slot }) => (Number(slot) ? { [slot]: { code: '0x00' } } : {})

/** The entries that an outbox queued in its last `blocks` blocks. */
export async function recentEntries(node, bridge, blocks) {
  const from = Math.max(0, Number(await rpc(node, 'eth_blockNumber')) - blocks)
  const logs = await rpc(node, 'eth_getLogs', { address: bridge, topics: [QUEUED], fromBlock: `0x${from.toString(16)}`, toBlock: 'latest' })
  return decode(logs)
}
