// A move to a successor, a theft from it, and a wind-down (docs/runbooks/upgrade.md and loss.md, SECURITY.md).
import { LEDGERS, laneOf, other, UNIT } from '../play/wire.mjs'
import { KINDS, sum } from './history.mjs'
import { amountOf } from './statuses.mjs'
import { PAUSE_LIMIT_MS } from './theft.mjs'

const GWEI = 1e9

/** The other checks hold the money, the lanes and every answer through the move. */
export function everythingCarriesOver(h, broke) {
  const { audits, fees } = h.move
  const handovers = LEDGERS.map((ledger) => h.chain[ledger].find(({ endpoint }) => endpoint === h.ledgers[ledger].successor))
  const underWay = handovers.map(({ ledger, number, stamp, cursors }) => {
    const isOn = ({ block }) => block.ledger === ledger && block.survived
    const sent = h.events('Queued').filter(isOn)
    if (sent.some(({ block, tx }) => block.number > number && h.tx.get(tx)?.to === h.ledgers[ledger].bridge)) broke(`${ledger}'s old end took a transfer`)
    const due = sum(sent.filter(({ kind }) => KINDS[kind] !== 'refund').map(({ amount }) => fees.gwei[laneOf(amount)] * GWEI))
    if (fees[ledger] !== due) broke(`the fee recipient got ${fees[ledger]} of ${due} on ${ledger}`)
    const { limits, dailyRoom } = h.chain[ledger].at(-1).allowance
    const spent = sum([...h.consumed, ...h.events('DebtPaid')].filter(isOn).map(({ amount }) => amount))
    if (dailyRoom[0] !== limits.daily - spent) broke(`the daily cap of ${ledger} has counted otherwise`, { spent, limits, dailyRoom })
    const { outbox } = h.chain[other(ledger)].findLast((block) => block.stamp <= stamp)
    return sum(outbox.map(({ count }, lane) => count - cursors[lane].count))
  })
  if (!handovers[0].owed || !underWay.every(Boolean)) broke('there was no debt, or no transfer under way', underWay)
  const [escrow, mint] = LEDGERS.map((ledger) => h.chain[ledger].at(-1))
  if (escrow.held - escrow.owed !== mint.held) broke('at the end', { backing: escrow.held - escrow.owed, supply: mint.held })
  if (audits.length < 2 || audits.some(({ code, json }) => code !== 0 || !json.sound)) broke('the audit did not find it sound after each handover', audits)
  return `${underWay.join(' and ')} transfers under way, ${handovers[0].owed / UNIT} owed`
}

export function thiefGetsNoMoreTime(h, broke) {
  const { passed, at, pauses } = h.move.robbery
  if (!passed) broke('the successor was not robbed')
  const delays = pauses.map((stamp) => stamp - at)
  if (!delays.every((delay) => delay <= PAUSE_LIMIT_MS)) broke('the thief was paused after', delays)
  return `paused after ${delays.map((ms) => `${ms / 1000} s`).join(' and ')}`
}

export function lossIsShared(h, broke) {
  const { due, lost, ratio, claims, told } = h.move.loss
  if (ratio.claims !== due || ratio.assets !== due - lost) broke('that is not the ratio of what is left', h.move.loss)
  for (const claim of claims) if (claim.got !== Number((BigInt(claim.amount) * BigInt(due - lost)) / BigInt(due))) broke('it did not get its share', claim)
  if (amountOf({ amount: told }) !== claims.find(({ what }) => what === 'a later burn').got) broke(`the command said that ${told} was paid out`)
  return `${claims.length} kinds of claim, at ${((100 * ratio.assets) / ratio.claims).toFixed(3)}%`
}

const shareOf = (amount, { assets, claims }) => Number((BigInt(amount) * BigInt(assets)) / BigInt(claims))

/** Each exit has a recipient of its own, so its balance is what was paid. One that `isStale` was signed before a repair, and outlasts the story. */
export function exitsShareAlike(h, broke) {
  const [{ due, lost }, { second, left, payments }] = [h.move.loss, h.exodus]
  const ratios = [{ assets: due - lost, claims: due }, second]
  for (const payment of payments) {
    const { amount, loss, isStale, got, status, reason, paidOut } = payment
    if (loss === undefined) {
      if (got || status !== 'failed' || reason !== 'winding_down') broke('a deposit or an instant payment did not fail', payment)
    } else if (isStale) {
      if (got || status !== 'queued' || reason !== 'order_refused') broke('an order from before the repair does not wait unpaid, as refused', payment)
    } else if (got !== shareOf(amount, ratios[loss])) broke('it did not get its share', payment, ratios[loss])
    else if (status !== 'succeeded' || amountOf({ amount: paidOut }) !== got) broke('the gateway does not say what was paid', payment)
  }
  if (left.assets < shareOf(left.claims, second)) broke('too little is left for the last to leave', { left, second })
  const count = (ofLoss, stale) => payments.filter(({ loss, isStale = false }) => loss === ofLoss && isStale === stale).length
  const [counts, ended] = [[0, 1, undefined].map((loss) => count(loss, false)), [0, 1].map((loss) => count(loss, true))]
  if ([...counts, ...ended].includes(0)) broke('not every kind of payment was tried', counts, ended)
  return `${ratios.map(({ assets, claims }, i) => `${counts[i]} exits at ${((100 * assets) / claims).toFixed(3)}%`).join(', ')}; ${ended.join(' and ')} ended by a repair; ${counts[2]} entries refused`
}
