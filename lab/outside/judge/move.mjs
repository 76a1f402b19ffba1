// A move to a successor that charges fees and waits for a finality tag (docs/runbooks/upgrade.md, docs/deploying.md, SECURITY.md).
import { LEDGERS, other } from '../play/wire.mjs'
import { withBranches } from './branches.mjs'
import { laneOf, sum } from './history.mjs'
import { deliveredInTime } from './money.mjs'
import { amountOf, UNSENT } from './statuses.mjs'
import { PAUSE_LIMIT_MS } from './theft.mjs'

const [CLOSED, RETIRED] = [2, 3]
const GWEI = 1e9

const isNew = (h, { tx, block }) => h.tx.get(tx)?.to === h.ledgers[block.ledger].successor
const tagged = (h, { ledger, number }) => h.tags.find((tag) => tag.ledger === ledger && tag.number >= number)?.at ?? Infinity

export function tagIsAwaited(h, broke) {
  const orders = new Set(h.orders.filter((order) => h.taking(order) && isNew(h, h.taking(order))))
  for (const order of orders) {
    const credits = [...h.credited(order.amount), ...h.delivered(`deposit ${order.amount}`), ...h.delivered(`burn ${order.amount}`)]
    if (credits.some(({ block }) => block.seen < tagged(h, h.taking(order).block))) broke('it was delivered before its block had the tag', order)
  }
  if (!h.reorgs.some(({ orphaned, dropped }) => orphaned.length > 32 && dropped.length)) broke('no reorg was deeper than the lanes')
  const from = (order) => tagged(h, h.taking(order).block)
  // The reorg makes the releases of 34 blocks that late, so the clock stops at the first delivery.
  return `${orders.size} transfers, ${deliveredInTime(
    h,
    broke,
    (order) => orders.has(order),
    from,
    () => true,
  )}`
}

export function everythingCarriesOver(h, broke) {
  const { before, after, halfway, audit, paused, fees } = h.move
  if (!before.owed || !before.spent.every(Boolean)) broke('there was no debt, or no cap was spent', before)
  if (JSON.stringify(before) !== JSON.stringify(after)) broke('the successor has other books', { before, after })
  for (const ledger of LEDGERS) {
    const [closed, retired] = [CLOSED, RETIRED].map((wanted) => h.chain[ledger].find(({ phase }) => phase === wanted))
    const hashes = (tallies) => tallies.map(({ hash }) => hash).join()
    const isLate = ({ block, tx }) => block.ledger === ledger && block.number > closed.number && h.tx.get(tx)?.to === h.ledgers[ledger].bridge
    if (h.events('Queued').some(isLate)) broke(`${ledger} took a transfer after it had closed`)
    if (hashes(retired.cursors) !== hashes(h.chain[other(ledger)].at(-1).outbox)) broke(`${ledger} handed over before it was drained`)
    const sent = h.events('Queued').filter(({ block, kind }) => block.ledger === ledger && block.survived && block.number >= retired.number && kind !== 3)
    const due = sum(sent.map(({ amount }) => fees.gwei[laneOf(amount)] * GWEI))
    if (fees[ledger] !== due) broke(`the fee recipient got ${fees[ledger]} of ${due} on ${ledger}`)
  }
  if (h.chain.ashgrove.at(-1).held !== 0) broke('the old Vault still holds dollars')
  for (const report of [halfway, audit]) if (report.code !== 0 || !report.json.sound) broke('the audit did not find it sound', report)
  const robbed = h.blocksWith(h.incident.txs[0])[0]
  if (paused.includes(true) || h.events('Paused').some(({ block }) => block.stamp < robbed.stamp)) broke('an honest bridge was paused')
  return `${before.held / 1e6} held, ${before.owed / 1e6} owed`
}

/** The payments that left nothing owed to the payee of a parked payout, after it was parked. */
function debtPayments(h, amount) {
  const parked = h.consumed.filter((entry) => entry.amount === amount && entry.block.ledger === 'ashgrove' && !entry.isCredited)
  const ends = ({ creditor, block }) => parked.some((entry) => entry.recipient === creditor && entry.block.number <= block.number)
  return h.events('DebtPaid').filter((payment) => payment.remaining === 0 && ends(payment))
}

export function successorIsTold(h, broke) {
  const ended = new Set()
  for (const [status, at] of withBranches(h, h.move.statuses)) {
    const isSent = h.queuedBy(status.tx).some(({ block }) => at.has(block))
    if (isSent !== Boolean(status.transfers?.some(({ stage }) => !UNSENT.includes(stage)))) broke(`it was ${isSent ? '' : 'not '}in a block`, status)
    for (const transfer of status.transfers ?? []) {
      const credits = [...h.credited(amountOf(transfer)), ...debtPayments(h, amountOf(transfer))]
      if (['minted', 'released', 'refunded'].includes(transfer.stage)) {
        const credit = credits.find(({ block }) => at.has(block) && (block.survived || !transfer.final))
        if (!credit) broke('it had not been paid', status)
        else if (transfer.final && tagged(h, credit.block) > status.at) broke('it called an end final before its tag', status)
        ended.add(status.by)
      } else if (credits.some(({ block }) => at.has(block)) && !UNSENT.includes(transfer.stage)) broke('it had been paid', status)
      else if (['signing', 'ready'].includes(transfer.stage) && h.taken(amountOf(transfer)).every(({ block }) => tagged(h, block) > status.at))
        broke('it was still waiting for its tag', status)
    }
  }
  if (ended.size < 2) broke('the command and the replica did not both see an end')
  return `${h.move.statuses.length} answers`
}

export function thiefGetsNoMoreTime(h, broke) {
  const [robbed] = h.blocksWith(h.incident.txs[0])
  if (!robbed.txs[h.incident.txs[0]]) broke('the successor was not robbed')
  const delays = LEDGERS.map((ledger) => h.events('Paused').find(({ block }) => block.ledger === ledger && block.survived)?.block.stamp - robbed.stamp)
  if (!delays.every((delay) => delay <= PAUSE_LIMIT_MS)) broke('the thief was paused after', delays)
  return `paused after ${delays.map((ms) => `${ms / 1000} s`).join(' and ')}`
}
