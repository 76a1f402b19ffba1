// The API's streams, webhooks and lists (docs/api.md), held against the tokens' events and the deliveries.
import { LEDGERS } from '../play/wire.mjs'
import { STALE_MS, stoodThroughout } from './answers.mjs'
import { finalAt, KINDS, sum } from './history.mjs'
import { amountOf } from './statuses.mjs'

const involves =
  (account) =>
  ({ sender, recipient }) =>
    sender === account || recipient === account
const nameOf = (type, amount, { ledger, number }) => `${type} ${amount} ${ledger} ${number}`
const named = (event) => nameOf(event.type, amountOf(event), { ledger: event.ledger, number: event.block })
const deliveriesOf = (h, amount) => KINDS.flatMap((kind) => h.delivered(`${kind} ${amount}`))

/** When an order's last delivery, which is the refund's if it has one, was as deep as its lane asks. */
function endFinal(h, order) {
  const ledger = order.ledger === 'ashgrove' && !h.isRefused(order) ? 'brindle' : 'ashgrove'
  const end = deliveriesOf(h, order.amount).find(({ block }) => block.survived && block.ledger === ledger)
  return end ? h.finality(end.block, order.amount) : { notBefore: Infinity, seen: Infinity }
}

/** Holds events against the orders that they are to cover: none is missing, none is of another, and no `final` is early. */
function checkEvents(h, events, orders, broke) {
  const about = events.filter(({ type }) => ['sent', 'delivered', 'final'].includes(type)).filter((event) => !h.isOfAnErrand(amountOf(event)))
  const [heard, finals] = [new Set(about.map(named)), new Set(about.filter(({ type }) => type === 'final').map(amountOf))]
  for (const order of orders.filter(h.taking)) {
    const deliveries = [...deliveriesOf(h, order.amount), ...debtPayments(h, order)]
    const due = [['sent', h.taking(order)], ...deliveries.map((delivery) => ['delivered', delivery])]
    for (const [type, { block }] of due) {
      if (stoodThroughout(block, { from: h.closed - STALE_MS }) && !heard.has(nameOf(type, order.amount, block)))
        broke(`no "${type}" in block ${block.number}`, order)
    }
    if (endFinal(h, order).seen < h.closed - STALE_MS && !finals.has(order.amount)) broke('no "final"', order)
  }
  const wanted = new Set(orders.map(({ amount }) => amount))
  for (const event of about) {
    if (!wanted.has(amountOf(event))) broke('an event of no such transfer', event)
    else if (event.type === 'final' && event.at < endFinal(h, h.order.get(amountOf(event))).notBefore) broke('"final" came too soon', event)
    else if (event.type !== 'final' && !blocksOf(h, event).length) broke('it did not happen in that block', event)
  }
}

/**
 * The token transfers that paid an order's debt. Each is from the Escrow, in a call of `payDebt`, and is exactly the sum of
 * the burns to that creditor that were delivered earlier on its branch. The order must be one of those burns.
 */
function debtPayments(h, order) {
  if (order.recipient !== h.unblocked) return []
  const burns = h.orders.filter(({ recipient }) => recipient === order.recipient)
  return h.events('Transfer').filter(({ from, to, amount, tx, block }) => {
    if (from !== h.ledgers.ashgrove.custodian || to !== order.recipient || h.tx.get(tx)?.functionName !== 'payDebt') return false
    const debts = burns.filter((burn) => h.delivered(`burn ${burn.amount}`).some((delivery) => h.descends(block.hash, delivery.block)))
    return debts.includes(order) && amount === sum(debts.map((debt) => debt.amount))
  })
}

/** The blocks, orphans too, of which an event is true. */
function blocksOf(h, event) {
  const amount = amountOf(event)
  const causes = event.type === 'sent' ? h.taken(amount) : [...deliveriesOf(h, amount), ...debtPayments(h, h.order.get(amount))]
  return causes.map(({ block }) => block).filter(({ ledger, number }) => ledger === event.ledger && number === event.block)
}

function wasFinal(h, { ledger, final_blocks, at }, lane) {
  const block = h.chain[ledger][final_blocks[lane]]
  return block && (block.number === 0 || h.reached(ledger, finalAt(block, lane)).notBefore <= at)
}

/** Keeps to the three rules of docs/api.md, and requires that every true event then stands, and no false one. */
function checkStanding(h, events, orders, broke) {
  const held = new Map()
  for (const event of events) {
    if (event.type === 'final' && !event.lane) broke('a final event does not say its lane', event)
    if (event.block_hash) held.set(event.id, { ...event, at: held.get(event.id)?.at ?? event.at, stands: true })
    for (const each of event.hashes ? held.values() : []) {
      if (each.ledger !== event.ledger || each.block < event.block || each.block > event.through) continue
      if (each.type !== 'final' || each.block <= event.final_blocks[each.lane]) each.stands = event.hashes.includes(each.block_hash)
    }
    if (event.hashes && event.at < h.closed - STALE_MS && ![0, 1, 2].every((lane) => wasFinal(h, event, lane))) broke('its final_blocks were not final', event)
  }
  const standing = [...held.values()].filter(({ stands }) => stands)
  checkEvents(h, standing, orders, broke)
  for (const event of [...held.values()].filter((each) => (each.stands || each.type === 'final') && !h.isOfAnErrand(amountOf(each)))) {
    if (!blocksOf(h, event).some(({ survived, hash }) => survived && hash === event.block_hash)) broke('a reorg undid it, and it stands or was final', event)
  }
  const said = standing.filter((event) => !h.isOfAnErrand(amountOf(event))).map(named)
  if (new Set(said).size < said.length)
    broke(
      'one event stands under two IDs',
      said.find((name, i) => said.indexOf(name) < i),
    )
  return standing
}

/** Posts go on coming while the record is being closed, about blocks that it does not hold. */
const takenEvents = (h) =>
  h.posts.filter(({ taken }) => taken).flatMap(({ at, events }) => events.filter(({ ledger, block }) => at < h.closed - STALE_MS || h.chain[ledger][block]))

/** Both replicas post to one receiver. */
export function receiverEndsRight(h, broke) {
  return `${checkStanding(h, takenEvents(h), h.orders.filter(involves(h.merchant)), broke).length} events stand, of ${takenEvents(h).length}`
}

export function streamMissesNothing(h, broke) {
  const standing = checkStanding(
    h,
    h.stream.filter(({ type }) => type),
    h.orders,
    broke,
  )
  const resumed = h.connections.filter(({ after, status }) => after && status === 200)
  if (new Set(resumed.map(({ by }) => by)).size < 2) broke('it was not resumed on both replicas')
  return `${standing.length} events, ${resumed.length} resumptions, ${h.connections.filter(({ status }) => status === 410).length} refused with 410`
}

export function webhooksMissNothing(h, broke) {
  for (const { signature, expected, stamp, at } of h.posts) {
    if (signature !== expected || !(Math.abs(at - stamp) < 30_000)) broke('a post', { signature, expected, stamp, at })
  }
  const taken = h.posts.filter((post) => post.taken)
  checkEvents(h, takenEvents(h), h.orders.filter(involves(h.merchant)), broke)
  return `${h.posts.length} posts, ${h.posts.length - taken.length} of them refused`
}

const isLost = ({ stage }) => stage === 'reorged' || stage === 'failed'

export function listsAreWhole(h, broke) {
  for (const { by, filter, transfers: listed } of h.lists) {
    const transfers = listed.filter((transfer) => !h.isOfAnErrand(amountOf(transfer)))
    const matches = (order) => Object.entries(filter).every(([key, account]) => (key === 'address' ? involves(account)(order) : order[key] === account))
    const expected = new Set(h.orders.filter((order) => matches(order) && h.taking(order)).map(({ amount }) => amount))
    const reorged = new Map()
    for (const transfer of transfers) {
      const order = h.order.get(amountOf(transfer))
      // An order is also listed once for each transaction that a reorg took from it, and as `failed` only if that came back and reverted.
      const lostOne = () => {
        const lost = [...new Set(h.taken(order.amount).map(({ tx }) => tx))].filter((tx) => tx !== h.taking(order)?.tx)
        const returned = lost.filter((tx) => h.blocksWith(tx).some(({ survived }) => survived))
        const count = (key) => reorged.set(key, (reorged.get(key) ?? 0) + 1).get(key)
        return count(order.amount) <= lost.length && (transfer.stage === 'reorged' || count(`failed ${order.amount}`) <= returned.length)
      }
      const right = isLost(transfer) ? matches(order) && lostOne() : expected.delete(order.amount)
      if (!right) broke(`${by} lists it wrongly, or twice`, filter, transfer)
    }
    if (expected.size) broke(`${by} leaves out`, filter, [...expected])
    for (const ledger of LEDGERS) {
      const heights = transfers
        .filter((transfer) => !isLost(transfer) && h.order.get(amountOf(transfer)).ledger === ledger)
        .map(({ sourceBlock }) => sourceBlock)
      if (heights.some((height, i) => height > heights[i - 1])) broke(`${by} does not list the newest first`, filter)
    }
  }
  if (!h.lists.length) broke('nothing was listed')
  return `${h.lists.length} lists of ${h.lists.flatMap(({ transfers }) => transfers).length} transfers`
}
