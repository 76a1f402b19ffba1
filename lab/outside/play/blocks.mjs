// Keeps every block that any node has named, orphans too, with its events and the books as of that block.
import { decodeEventLog, toEventSelector, toHex } from 'viem'
import { eventually, pick, rpc, view } from './ask.mjs'
import { abi, plain, unpack } from './wire.mjs'

const RECEIPTS_TIMEOUT_MS = 20_000
/** viem would hash every event's signature again for each log, which is too slow at peak. */
const EVENTS = new Map(abi.filter(({ type }) => type === 'event').map((event) => [toEventSelector(event), [event]]))

export class Blocks {
  #reading = new Map()

  constructor(network, record) {
    Object.assign(this, { network, record })
  }

  /** Reads a block and its ancestors, from whichever nodes can tell. */
  note(ledger, hash) {
    if (this.#reading.has(hash)) return
    const read = () => this.#read(ledger, pick(this.network.nodes(ledger)), hash)
    this.#reading.set(
      hash,
      eventually(`${ledger} block ${hash}`, read).then(
        (block) => {
          this.record.blocks[hash] = block
          if (block.number > 0) this.note(ledger, block.parent)
        },
        (error) => this.record.troubles.push(error.message),
      ),
    )
  }

  async finish() {
    for (let known = 0; known < this.#reading.size; ) {
      known = this.#reading.size
      await Promise.all(this.#reading.values())
    }
  }

  async #read(ledger, node, hash) {
    const { bridge, token, governance, successor } = this.record.ledgers[ledger]
    const header = await rpc(node, 'eth_getBlockByHash', hash, false)
    const at = (contract, name, args) => view(node, contract, name, args, { blockHash: hash })
    const [receipts, { outbox, cursors, paused, allowance, confirmations, checkpointSize, phase, epoch }, held, owed, tokenPaused] = await Promise.all([
      rpc({ ...node, timeout: RECEIPTS_TIMEOUT_MS }, 'eth_getBlockReceipts', hash),
      at(bridge, 'status'),
      ledger === 'ashgrove' ? at(token, 'balanceOf', [bridge]) : at(token, 'totalSupply'),
      ledger === 'ashgrove' ? at(bridge, 'totalOwed') : 0,
      ledger === 'ashgrove' && at(token, 'paused'),
    ])
    return {
      ledger,
      hash,
      number: Number(header.number),
      parent: header.parentHash,
      stamp: 1000 * Number(header.timestamp),
      baseFee: Number(header.baseFeePerGas) / 1e9,
      txs: Object.fromEntries(receipts.map(({ transactionHash, status }) => [transactionHash, status === '0x1'])),
      events: receipts
        .flatMap(({ logs }) => logs)
        .filter(({ address }) => [bridge, token, governance, successor].includes(address))
        .flatMap(decode),
      outbox,
      cursors,
      paused,
      phase,
      epoch,
      held,
      owed,
      allowance,
      confirmations,
      checkpointSize,
      tokenPaused,
    }
  }
}

export function decode({ topics, data, transactionHash }) {
  try {
    const { eventName, args } = decodeEventLog({ abi: EVENTS.get(topics[0]), topics, data })
    if (eventName === 'Delivered') args.uncredited = toHex(args.uncredited) // Its 64 bits do not fit a number.
    return (eventName === 'Queued' ? unpack(plain(args)) : [plain(args)]).map((fields) => ({ name: eventName, tx: transactionHash, ...fields }))
  } catch {
    return [] // An event that no promise is judged by.
  }
}
