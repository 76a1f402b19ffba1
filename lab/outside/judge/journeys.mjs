// What became of an entry and when, and what an account held, on given branches of a bridge that nobody has robbed. It draws no verdicts.
import { DIRECTION, other, UNIT } from '../play/wire.mjs'
import { finalAt, index, sum } from './history.mjs'
import { fateOf } from './lines.mjs'

export const idOf = ({ block, lane, number }) => `${DIRECTION[block.ledger]}/${lane}/${number}`
export const exactly = (dollars) => Math.round(dollars * UNIT)

/**
 * `outcome` is `delivered`, `refunded` or `owed`, as of the time `ended`, and `paid` is when the money had all arrived.
 * An entry that has not ended has the one that is `waiting`, which is itself or its refund.
 */
export function journeyOf(h, at, entry) {
  const [{ block, lane, amount }, on] = [entry, (events) => events.find((event) => at.has(event.block))]
  const delivery = on(h.consumedAs(`${other(block.ledger)} ${lane} ${entry.number}`))
  const refund = delivery?.exception?.name === 'Skipped' && on(h.queuedAs(`brindle ${lane} ${delivery.exception.refund}`))
  const end = refund ? on(h.consumedAs(`ashgrove ${lane} ${refund.number}`)) : delivery
  const journey = { entry, amount, sent: block.stamp, arrived: delivery?.block.stamp ?? Infinity, ended: Infinity, paid: Infinity }
  if (!end) {
    const stage = refund ? 'refunding' : at[block.ledger].number < finalAt(block, lane) ? 'confirming' : 'ready'
    return { ...journey, stage, waiting: refund || entry }
  }
  const ended = end.block.stamp
  if (!end.isCredited) {
    const { stage, lastPayment } = fateOf(h, at, end.exception)
    return { ...journey, stage, outcome: 'owed', ended, paid: stage === 'released' ? lastPayment.block.stamp : Infinity }
  }
  const stage = refund ? 'refunded' : { ashgrove: 'minted', brindle: 'released' }[block.ledger]
  return { ...journey, stage, outcome: refund ? 'refunded' : 'delivered', ended, paid: ended }
}

/** The last block before a time, on the branch of `head`. */
export function blockBefore(h, head, time) {
  let block = head
  while (block?.stamp >= time) block = h.blocks.get(block.parent)
  return block
}

/** Works an account's balance at a block of the branches back from its last one, by the token's events. */
export function balanceAt(h, at, account, { ledger, number }) {
  h.movesOf ??= ['to', 'from'].map((side) => index(h.events('Transfer'), (move) => `${move.block.ledger} ${move[side]}`))
  const weight = ({ block }) => Number(at.has(block) && block.number <= number) - Number(Boolean(block.survived))
  const [gained, lost] = h.movesOf.map((moves) => sum(moves(`${ledger} ${account}`).map((move) => weight(move) * move.amount)))
  return h.end[ledger].accounts[account].balance + gained - lost
}

const totalOf = (items) => `${items.length} for ${sum(items.map(({ amount }) => amount))}`

/** The names in `due` whose figures in a statement differ. A list is due as its count and sum, and a number as an amount. */
export function differences(due, given) {
  const said = (name) => (Array.isArray(due[name]) ? `${given[name].count} for ${exactly(given[name].amount)}` : exactly(given[name]))
  const truth = (name) => (Array.isArray(due[name]) ? totalOf(due[name]) : due[name])
  return Object.keys(due).flatMap((name) => (said(name) === truth(name) ? [] : `${name} was ${truth(name)}, and not ${said(name)}`))
}
