// What the record says happened, arranged for asking. It draws no verdicts.
import { zeroAddress } from 'viem'
import { byLedger, laneOf } from '../play/wire.mjs'

export const KINDS = [undefined, 'deposit', 'burn', 'refund']
export const sum = (numbers) => numbers.reduce((total, n) => total + n, 0)
export const accepted = (tx) => tx.answers.find(({ error }) => !error)

/** The height at which a block's entries in a lane are final. After a change, that is no sooner than the block of the change. */
export function finalAt({ number, confirmations: { current, previous, changedAt } }, lane) {
  if (number <= changedAt) return number + previous[lane] - 1
  return Math.max(number + current[lane], changedAt && changedAt + previous[lane]) - 1
}

/** Groups items by a key, and returns a function that gives a key's items. */
export function index(items, keyOf) {
  const groups = new Map()
  for (const item of items) {
    if (!groups.has(keyOf(item))) groups.set(keyOf(item), [])
    groups.get(keyOf(item)).push(item)
  }
  return (key) => groups.get(key) ?? []
}

const numberOf = ({ block, lane, number }) => `${block.ledger} ${lane} ${number}`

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
    const inclusions = index(
      this.all.flatMap((block) => Object.keys(block.txs).map((tx) => ({ tx, block }))),
      ({ tx }) => tx,
    )
    this.blocksWith = (tx) => inclusions(tx).map(({ block }) => block)

    const events = this.all.flatMap((block) => block.events.map((event) => ({ ...event, block })))
    this.events = index(events, ({ name }) => name)
    this.queued = index(this.events('Queued'), ({ kind, amount }) => `${KINDS[kind]} ${amount}`)
    this.queuedBy = index(this.events('Queued'), ({ tx }) => tx)
    this.queuedUnder = index(this.events('Queued'), ({ ref }) => ref)
    this.queuedFor = index(this.events('Queued'), ({ recipient }) => recipient)
    this.queuedAs = index(this.events('Queued'), numberOf)
    this.outboxes = byLedger((ledger) =>
      [0, 1, 2].map((lane) => this.chain[ledger].flatMap(({ events }) => events.filter((event) => event.name === 'Queued' && event.lane === lane))),
    )
    const placeOf = ({ block, tx, lane, number }) => `${block.hash} ${tx} ${lane} ${number}`
    const exceptions = new Map(['Skipped', 'Parked'].flatMap(this.events).map((event) => [placeOf(event), event]))
    this.consumed = this.events('Delivered').flatMap(({ tx, block, lane, previous, entries, voided, uncredited }) =>
      entries.map((entry, i) => {
        const place = { tx, block, lane, number: previous.count + 1 + i }
        const [isVoided, isMarked] = [voided, uncredited].map((mask) => ((BigInt(mask) >> BigInt(i)) & 1n) === 1n)
        const exception = exceptions.get(placeOf(place))
        return { ...entry, ...place, kind: KINDS[entry.kind], exception, isCredited: !exception && !isVoided, isVoided, isMarked }
      }),
    )
    this.delivered = index(this.consumed, ({ kind, amount }) => `${kind} ${amount}`)
    this.consumedBy = index(this.consumed, ({ tx }) => tx)
    this.consumedAs = index(this.consumed, numberOf)
    this.#readTokens()
  }

  /** A height cannot have been reached before its timestamp, and had been once any node showed it, unless a shorter branch had given it up `by` then. */
  reached(ledger, number, by = Infinity) {
    const blocks = this.atHeight(`${ledger} ${number}`)
    const lasting = blocks.filter(({ cutOff }) => !(cutOff <= by))
    return { notBefore: Math.min(...blocks.map(({ stamp }) => stamp)), seen: Math.min(...lasting.map(({ seen }) => seen)) }
  }

  /** Whether a block had been built on before a span of time began. */
  wasPassed = ({ ledger, number }, { from, to }) => this.reached(ledger, number + 1, to).seen < from

  /** When `block` had the confirmations that its ledger requires for `amount`. */
  finality = (block, amount) => this.reached(block.ledger, block.number + this.depth(block, amount) - 1)
  depth = (block, amount) => finalAt(block, laneOf(amount)) + 1 - block.number
  isOfAnErrand = (amount) => this.errands.some((errand) => errand.amount === amount)
  isRefused = ({ recipient }) => Object.values(this.refused).flat().includes(recipient)

  /** The tokens' own word that an order's money left its sender, on the chain that survived. */
  taking = ({ amount }) => this.taken(amount).find(({ block }) => block.survived)

  /** Whether a block had the confirmations for `amount` on the branch that a reorg took away. */
  wasFinalOrphan = (block, amount) =>
    this.reorgs.some(
      ({ orphaned }) => orphaned.includes(block.hash) && orphaned.some((later) => this.blocks.get(later).number >= finalAt(block, laneOf(amount))),
    )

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
    for (const { ledger, added, asked, at } of this.reorgs) {
      const height = Math.max(...added.map((hash) => this.blocks.get(hash).number))
      for (const block of this.all) if (block.ledger === ledger && block.number > height && block.orphanedBy <= at) block.cutOff ??= asked
    }
  }

  #readTokens() {
    const pool = ({ block }) => (block.ledger === 'ashgrove' ? this.ledgers.ashgrove.custodian : zeroAddress)
    const moves = this.events('Transfer').filter(({ from, to }) => from !== to)
    // A batch may be taken in one movement, which must then be exactly the sum of its orders.
    const split = (move, amounts = []) => (sum(amounts) === move.amount ? amounts.map((amount) => ({ ...move, amount })) : move)
    // The SDK chooses its own transactions, so its batches are known by their first entry.
    const batches = new Map(this.batches.map((amounts) => [amounts[0], amounts]))
    const ordersIn = (tx) => this.tx.get(tx)?.amounts ?? batches.get(this.queuedBy(tx)[0]?.amount)
    const treasury = this.company?.treasury
    const payers = new Set([treasury, ...this.orders.filter(({ form }) => form === 'payroll').map(({ sender }) => sender)])
    // The gateway and `trestle pay` do not say what is in a batch, so its entries do. They must add up to what the token took.
    const byEntries = (move) => {
      const entries = this.queuedBy(move.tx).filter(({ block }) => block === move.block)
      const parts = entries.map(({ amount, recipient }) => ({ ...move, amount, isRefill: recipient === treasury }))
      return sum(parts.map(({ amount }) => amount)) === move.amount ? parts : move
    }
    const takings = moves.filter((move) => move.to === pool(move)).flatMap((move) => (payers.has(move.from) ? byEntries(move) : split(move, ordersIn(move.tx))))
    this.takings = takings.filter(({ isRefill }) => !isRefill)
    this.refills = takings.filter(({ isRefill, block }) => isRefill && block.survived)
    this.taken = index(this.takings, ({ amount }) => amount)
    // An instant payment goes from one holder to another.
    this.handovers = moves.filter((move) => move.from !== pool(move) && move.to !== pool(move) && move.from !== zeroAddress)
    this.handedOver = index(this.handovers, ({ amount }) => amount)
    // The Vault pays a recipient in one movement, which must be exactly the sum of that delivery's entries for it.
    // Any other sum stays whole, so it ends no transfer, and the entries stay unpaid.
    const entriesFor = index(
      this.consumed.filter(({ block, isCredited }) => block.ledger === 'ashgrove' && isCredited),
      ({ block, tx, recipient }) => `${block.hash} ${tx} ${recipient}`,
    )
    const dueIn = ({ block, tx, to }) => entriesFor(`${block.hash} ${tx} ${to}`).map(({ amount }) => amount)
    this.payments = moves.filter((move) => move.from === pool(move) && this.tx.get(move.tx)?.functionName !== 'payDebt')
    const paid = this.payments.flatMap((move) => split(move, dueIn(move)))
    const isStolen = ({ to, tx }) => to === this.incident.thief && this.incident.txs.includes(tx)
    const pausedAt = (ledger) => this.chain[ledger].find(({ paused }) => paused)?.number
    const isWindfall = ({ amount, block }) =>
      block.number <= pausedAt(block.ledger) && !this.taking({ amount }) && this.taken(amount).some((taking) => this.wasFinalOrphan(taking.block, amount))
    const isLoot = (move) => this.incident && (isStolen(move) || isWindfall(move))
    this.loot = paid.filter(isLoot)
    // What an errand's recipient gets is judged by its sum, in errands.mjs.
    const isErrand = ({ to, block }) => this.errands.some(({ ledger, recipient }) => recipient === to && ledger !== block.ledger)
    // So is the float, in `balancesAddUp`.
    const isRefill = ({ to, amount, block }) => to === treasury && block.ledger === 'brindle' && this.order.get(amount)?.recipient !== to
    this.credits = paid.filter((move) => !isLoot(move) && !isErrand(move) && !isRefill(move))
    this.credited = index(this.credits, ({ amount }) => amount)
  }
}
