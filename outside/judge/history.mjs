// What the record says happened, arranged for asking. It draws no verdicts.
import { zeroAddress } from 'viem'
import { byLedger, UNIT } from '../play/wire.mjs'

export const KINDS = [undefined, 'deposit', 'burn', 'refund']
export const laneOf = (amount) => (amount <= 1000 * UNIT ? 0 : amount <= 25_000 * UNIT ? 1 : 2)
export const sum = (numbers) => numbers.reduce((total, n) => total + n, 0)
export const accepted = (tx) => tx.answers.find(({ error }) => !error)

/** Groups items by a key, and returns a function that gives a key's items. */
export function index(items, keyOf) {
  const groups = new Map()
  for (const item of items) {
    if (!groups.has(keyOf(item))) groups.set(keyOf(item), [])
    groups.get(keyOf(item)).push(item)
  }
  return (key) => groups.get(key) ?? []
}

export class History {
  constructor(record) {
    Object.assign(this, record)
    this.blocks = new Map(Object.values(record.blocks).map((block) => [block.hash, { ...block, seen: Infinity, notBefore: block.stamp }]))
    this.all = [...this.blocks.values()]
    this.chain = byLedger((ledger) => this.#chainTo(record.end[ledger].hash))
    this.#date()
    this.order = new Map(record.orders.map((order) => [order.amount, order]))
    this.tx = new Map(record.txs.map((tx) => [tx.hash, tx]))
    this.dropped = new Set(record.reorgs.flatMap(({ dropped }) => dropped))
    this.atHeight = index(this.all, ({ ledger, number }) => `${ledger} ${number}`)
    const inclusions = index(this.all.flatMap((block) => Object.keys(block.txs).map((tx) => ({ tx, block }))), ({ tx }) => tx)
    this.blocksWith = (tx) => inclusions(tx).map(({ block }) => block)

    const events = this.all.flatMap((block) => block.events.map((event) => ({ ...event, block })))
    this.events = index(events, ({ name }) => name)
    this.#readTokens()
    this.queued = index(this.events('Queued'), ({ kind, amount }) => `${KINDS[kind]} ${amount}`)
    this.outboxes = byLedger((ledger) => [0, 1, 2].map((lane) =>
      this.chain[ledger].flatMap(({ events }) => events.filter((event) => event.name === 'Queued' && event.lane === lane))))
    this.consumed = this.events('Delivered').flatMap(unpack)
    this.delivered = index(this.consumed, ({ kind, amount }) => `${kind} ${amount}`)
  }

  /** A height cannot have been reached before its timestamp, and had been once any node showed it. */
  reached(ledger, number) {
    const blocks = this.atHeight(`${ledger} ${number}`)
    return { notBefore: Math.min(...blocks.map(({ stamp }) => stamp)), seen: Math.min(...blocks.map(({ seen }) => seen)) }
  }

  /** When `block` had the confirmations that its ledger requires for `amount`. */
  finality = (block, amount) => this.reached(block.ledger, block.number + this.depth(block.ledger, amount) - 1)
  depth = (ledger, amount) => this.ledgers[ledger].depths[laneOf(amount)]
  isRefused = ({ recipient }) => Object.values(this.refused).flat().includes(recipient)

  /** The tokens' own word that an order's money left its sender, on the chain that survived. */
  taking = ({ amount }) => this.taken(amount).find(({ block }) => block.survived)

  /** Whether a block had the confirmations for `amount` on the branch that a reorg took away. */
  wasFinalOrphan = ({ hash, ledger, number }, amount) => this.reorgs.some(({ orphaned }) =>
    orphaned.includes(hash) && orphaned.some((later) => this.blocks.get(later).number >= number + this.depth(ledger, amount) - 1))

  /** Whether the block `hash` was built, at any remove, on `ancestor`. */
  descends(hash, ancestor) {
    let block = this.blocks.get(hash)
    while (block.number > ancestor.number + 1) block = this.blocks.get(block.parent)
    return block.parent === ancestor.hash
  }

  #chainTo(hash) {
    const chain = []
    for (let block = this.blocks.get(hash); block; block = this.blocks.get(block.parent)) {
      chain[block.number] = Object.assign(block, { survived: true })
    }
    return chain
  }

  /** Brackets each block's publication between `notBefore` and `seen`. */
  #date() {
    const saw = (hash, at) => {
      for (let block = this.blocks.get(hash); block?.seen > at; block = this.blocks.get(block.parent)) block.seen = at
    }
    for (const { hash, at } of this.heads) saw(hash, at)
    for (const { orphaned, added, asked, at } of this.reorgs) {
      for (const hash of [...orphaned, ...added]) saw(hash, at)
      for (const hash of added) Object.assign(this.blocks.get(hash), { notBefore: asked, byReorg: true })
      for (const hash of orphaned) this.blocks.get(hash).orphanedBy = at
    }
  }

  #readTokens() {
    const pool = ({ block }) => (block.ledger === 'ashgrove' ? this.ledgers.ashgrove.bridge : zeroAddress)
    const moves = this.events('Transfer').filter(({ from, to }) => from !== to)
    // A batch may be taken in one movement, which must then be exactly the sum of its orders.
    const split = (move) => {
      const amounts = this.tx.get(move.tx)?.amounts ?? []
      return sum(amounts) === move.amount ? amounts.map((amount) => ({ ...move, amount })) : move
    }
    this.taken = index(moves.filter((move) => move.to === pool(move)).flatMap(split), ({ amount }) => amount)
    const paid = moves.filter((move) => move.from === pool(move) && this.tx.get(move.tx)?.functionName !== 'payDebt')
    const isStolen = ({ to, tx }) => to === this.incident.thief && this.incident.txs.includes(tx)
    const pausedAt = (ledger) => this.chain[ledger].find(({ paused }) => paused)?.number
    const isWindfall = ({ amount, block }) => block.number <= pausedAt(block.ledger) && !this.taking({ amount }) &&
      this.taken(amount).some((taking) => this.wasFinalOrphan(taking.block, amount))
    const isLoot = (move) => this.incident && (isStolen(move) || isWindfall(move))
    this.loot = paid.filter(isLoot)
    this.credits = paid.filter((move) => !isLoot(move))
    this.credited = index(this.credits, ({ amount }) => amount)
  }
}

/** The 52-byte entries of a Delivered event, of which the last has the number `count`. */
function unpack({ entries, count, lane, tx, block }) {
  return entries.slice(2).match(/.{104}/g).map((hex, i, all) => ({
    kind: KINDS[parseInt(hex.slice(0, 2), 16)], amount: parseInt(hex.slice(82, 94), 16), number: count - all.length + 1 + i, lane, tx, block,
  }))
}
