// What it takes to make a delivery of one's own, true or false.
import { concat, decodeEventLog, toEventSelector } from 'viem'
import { rpc } from './ask.mjs'
import { abi, checkpointStatement, fold, pack, plain, unpack } from './wire.mjs'

const QUEUED = toEventSelector(abi.find(({ name }) => name === 'Queued'))

/** An entry that nobody queued, for the inbox on `ledger`. */
export const invented = (ledger, sender, amount, recipient = sender) =>
  ledger === 'brindle' ? { kind: 1, sender, recipient, amount, detail: 2 ** 32 } : { kind: 2, sender, recipient, amount, detail: 0 }

export const sign = async (key, end, epoch, lanes) => ({ by: key.address, signature: await key.signTypedData(checkpointStatement(end, epoch, lanes)) })

/** The arguments of `deliver`, from each lane's entries. */
export function delivery(checkpoint, signed, lanes) {
  const signatures = concat(signed.toSorted((a, b) => (BigInt(a.by) < BigInt(b.by) ? -1 : 1)).map(({ signature }) => signature))
  return [[{ checkpoint, signatures }], lanes.map((entries) => ({ attestation: 0, entries: concat(['0x', ...entries.map(pack)]) }))]
}

/** A delivery of any entries at all, signed by `keys`. */
export async function forgery(end, keys, epoch, cursors, lanes) {
  const checkpoint = cursors.map((cursor, lane) => fold(cursor, lanes[lane]))
  return delivery(checkpoint, await Promise.all(keys.map((key) => sign(key, end, epoch, checkpoint))), lanes)
}

/** The entries that an outbox queued in its last `blocks` blocks. */
export async function recentEntries(node, bridge, blocks) {
  const from = Math.max(0, Number(await rpc(node, 'eth_blockNumber')) - blocks)
  const logs = await rpc(node, 'eth_getLogs', { address: bridge, topics: [QUEUED], fromBlock: `0x${from.toString(16)}`, toBlock: 'latest' })
  return logs.flatMap(({ topics, data, transactionHash: tx }) => unpack(plain(decodeEventLog({ abi, topics, data }).args)).map((entry) => ({ ...entry, tx })))
}
