// Keeps every block that any node has named, orphans too, with its events and the books as of that block.
import { decodeEventLog, toEventSelector, toHex } from 'viem'
import { eventually, pick, rpc, view } from './ask.mjs'
import { abi, plain, unpackQueued, unpackSegments } from './wire.mjs'

const RECEIPTS_TIMEOUT_MS = 20_000
/** viem would hash every event's signature again for each log, which is too slow at peak. */
const EVENTS = new Map(abi.filter(({ type }) => type === 'event').map((event) => [toEventSelector(event), [event]]))
/** At five times peak there are too many of these for viem to decode at all. */
const TRANSFER = toEventSelector('Transfer(address,address,uint256)')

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

  /** The orders that somebody else submits too, and whose signatures are in the treasury's transactions of a block. */
  async #carriedIn(node, { hash }) {
    const { treasury, shared = [] } = this.record.company ?? {}
    if (!shared.length) return undefined
    const { transactions } = await rpc(node, 'eth_getBlockByHash', hash, true)
    const inputs = transactions.filter(({ from }) => from === treasury).map(({ input }) => input)
    return shared.filter(({ r }) => inputs.some((input) => input.includes(r))).map(({ amount }) => amount)
  }

  async #read(ledger, node, hash) {
    const { bridge, token, governance, references, custodian, reader, inbox, successor, opened } = this.record.ledgers[ledger]
    const header = await rpc(node, 'eth_getBlockByHash', hash, false)
    // A bridge that the story has deployed counts as empty in the blocks before that.
    const at = (contract, name, args) => view(node, contract, name, args, Number(header.number) < opened ? toHex(opened) : { blockHash: hash })
    const [receipts, { outbox, cursors, paused, allowance, confirmations, checkpointSize, contracts, epoch }, held, owed, tokenPaused] = await Promise.all([
      rpc({ ...node, timeout: RECEIPTS_TIMEOUT_MS }, 'eth_getBlockReceipts', hash),
      at(reader, 'status', [inbox]),
      ledger === 'ashgrove' ? at(token, 'balanceOf', [custodian]) : at(token, 'totalSupply'),
      ledger === 'ashgrove' ? at(custodian, 'totalOwed') : 0,
      ledger === 'ashgrove' && at(token, 'paused'),
    ])
    return {
      ledger,
      hash,
      number: Number(header.number),
      parent: header.parentHash,
      stamp: 1000 * Number(header.timestamp),
      baseFee: Number(header.baseFeePerGas) / 1e9,
      gasLimit: Number(header.gasLimit),
      gasUsed: Number(header.gasUsed),
      txs: Object.fromEntries(receipts.map(({ transactionHash, status }) => [transactionHash, status === '0x1'])),
      ofTreasury: receipts
        .filter(({ from }) => from === this.record.company?.treasury)
        .map((receipt) => ({
          hash: receipt.transactionHash,
          ran: receipt.status === '0x1',
          wei: `${BigInt(receipt.gasUsed) * BigInt(receipt.effectiveGasPrice)}`,
        })),
      carried: await this.#carriedIn(node, header),
      events: decode(
        receipts.flatMap(({ logs }) => logs).filter(({ address }) => [bridge, token, governance, references, custodian, successor].includes(address)),
      ),
      outbox,
      cursors,
      paused,
      endpoint: contracts.endpoint,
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

/** The events in some whole transactions' logs that any promise is judged by. Each entry of a `Queued` is an event of its own. */
export function decode(logs) {
  const tables = {}
  return logs
    .filter(({ topics }) => EVENTS.has(topics[0]))
    .flatMap(({ topics, data, transactionHash: tx }) => {
      if (topics[0] === TRANSFER) return { name: 'Transfer', tx, from: `0x${topics[1].slice(26)}`, to: `0x${topics[2].slice(26)}`, amount: Number(data) }
      const { eventName: name, args } = decodeEventLog({ abi: EVENTS.get(topics[0]), topics, data })
      const event = { name, tx, ...plain(args) }
      if (name === 'Queued') return unpackQueued(event).map((entry) => ({ name, tx, ...entry }))
      if (name === 'Recipients') tables[event.hash] = event.table
      if (name !== 'Delivered') return event
      const { segments, table, ...rest } = event
      // The masks' 256 bits do not fit a number.
      return { ...rest, voided: toHex(args.voided), uncredited: toHex(args.uncredited), entries: unpackSegments(segments, tables[table]) }
    })
}
