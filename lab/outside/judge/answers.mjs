// What the commands and the API told a user (docs/client.md, docs/api.md), held against what the ledgers had by then.
import { DIRECTION, LEDGERS, other, UNIT } from '../play/wire.mjs'
import { finalAt, laneOf, sum } from './history.mjs'
import { heightsAt, restartsBy } from './ledgers.mjs'

/** An answer may be this much out of date when the question is asked: nodes do not get a block at the same moment. */
export const STALE_MS = 5000
const API_MAX_HEAD_AGE_MS = { ashgrove: 40_000, brindle: 8000 }
/** A replica is behind once a block has waited this long to be indexed. */
const INDEXING_MS = 2000
const [LATE_MS, STALLED_MS] = [30_000, 60_000]
const HEALTHS = ['ok', 'degraded', 'stalled', 'paused']
const REASONS = { pending: 'block', confirming: 'depth', signing: 'quorum', ready: 'delivery' }

/** The moments that an answer may describe. The API may be older, if it says so. */
export function spanOf(h, { asked, at, asOf }) {
  const admitted = asOf ? LEDGERS.map((ledger) => h.reached(ledger, asOf[ledger]).notBefore) : []
  return { from: Math.min(asked - STALE_MS, ...admitted), to: at }
}

export const stood = (block, { from, to }) => block.notBefore <= to && !(block.orphanedBy < from)
export const stoodThroughout = (block, { from }) => block.survived && block.seen < from

export function statusesAreTrue(h, broke) {
  const stages = {}
  for (const status of h.statuses) {
    const [tx, span] = [h.tx.get(status.tx), spanOf(h, status)]
    const stage = status.transfers?.[0].stage ?? (status.unknown ? 'unknown' : 'no answer')
    stages[stage] = (stages[stage] ?? 0) + 1
    const lie = untruthOf(h, status, tx, stage, span)
    if (lie) broke(lie, status)
  }
  for (const stage of ['confirming', 'minted', 'released']) if (!stages[stage]) broke(`no answer was ${stage}`)
  return Object.entries(stages)
    .map(([stage, count]) => `${count} ${stage}`)
    .join(', ')
}

function untruthOf(h, status, tx, stage, span) {
  const blocks = h.blocksWith(tx.hash)
  switch (stage) {
    case 'no answer':
      return undefined
    case 'unknown':
      return wasHeld(h, tx, status) && 'it says that an accepted transaction is nowhere'
    // biome-ignore lint/suspicious/noFallthroughSwitchClause: a reorged transaction must also pass the check for a pending one.
    case 'reorged':
      if (!blocks.some(({ survived }) => !survived)) return 'it had never been orphaned'
    case 'pending':
      return blocks.some((block) => stoodThroughout(block, span)) && 'it was in a block'
    case 'failed':
      return !blocks.some((block) => stood(block, span) && !block.txs[tx.hash]) && 'it had not failed'
  }
  if (status.transfers.map(amountOf).join() !== tx.amounts.join()) return 'these are not its transfers'
  return status.transfers.map((transfer) => untruthOfTransfer(h, transfer, span)).find(Boolean)
}

/** Whether the ledger was bound to have a transaction: only a reorg that had dropped it excuses that. */
const wasHeld = (h, tx, { asked, at }) =>
  !h.reorgs.some((reorg) => reorg.asked <= at && reorg.dropped.includes(tx.hash)) && tx.answers.some(({ error, at }) => !error && at < asked)

export const amountOf = ({ amount }) => Math.round(amount * UNIT)

function untruthOfTransfer(h, transfer, span) {
  const [{ stage, kind, source, reason }, amount] = [transfer, amountOf(transfer)]
  const order = h.order.get(amount)
  if (transfer.recipient !== (kind === 'refund' ? order.sender : order.recipient)) return 'wrong recipient'
  const sent = h
    .queued(`${kind} ${amount}`)
    .find(
      ({ block, tx, lane, number }) =>
        tx === source.hash && block.number === source.block && transfer.id === `${DIRECTION[block.ledger]}/${lane}/${number}` && stood(block, span),
    )
  if (!sent) return 'it had no such block or ID'
  const reasons = stage === 'ready' ? obstacles(h, sent, span) : [REASONS[stage]]
  if (stage !== 'refunding' && !reasons.includes(reason)) return `it was not waiting for ${reason}`
  const lie = untruthOfDepth(h, sent.block, source, amount, span)
  if (lie) return lie
  if (stage in REASONS && (stage === 'confirming') !== source.confirmations.have < source.confirmations.need) return 'its stage and its confirmations disagree'

  const deliveries = h.delivered(`${kind} ${amount}`)
  if (stage in REASONS) return deliveries.some(({ block }) => stoodThroughout(block, span)) && 'it had been delivered'
  const { destination } = transfer
  // A reorg can put a delivery back at the same height, and an answer names no block hash to tell the two apart.
  const meant = deliveries.filter(({ block, tx }) => tx === destination?.hash && block.number === destination.block && stood(block, span))
  const delivery = meant.find(({ block }) => block.survived) ?? meant[0]
  if (!delivery) return 'it had no such delivery'
  if (transfer.final && !delivery.block.survived) return 'an end that it called final was undone'
  if (transfer.final && destination.confirmations.have < destination.confirmations.need) return 'it called an end final too soon'
  if (!endings(h, order, kind).includes(stage)) return `it was not ${stage}`
  if (stage.startsWith('refund') && (stage === 'refunded') !== (transfer.refund?.stage === 'released')) return 'its refund is at another stage'
  return untruthOfDepth(h, delivery.block, destination, amount, span) || (transfer.refund && untruthOfTransfer(h, transfer.refund, span))
}

/** What stood in a signed entry's way, at each block that its destination may have been at. */
function obstacles(h, { block: { ledger }, lane, number }, span) {
  const wasHead = (block) => stood(block, span) && !h.wasPassed(block, span)
  return h.all
    .filter((block) => block.ledger === other(ledger) && wasHead(block))
    .flatMap(({ cursors, allowance, tokenPaused }) => {
      const ahead = h.outboxes[ledger][lane].slice(cursors[lane].count, number)
      const found = [
        tokenPaused && 'token',
        sum(ahead.map(({ amount }) => amount)) > Math.min(allowance.dailyRoom[lane], allowance.burstRoom[lane]) && 'cap',
      ].filter(Boolean)
      return found.length ? found : 'delivery'
    })
}

function endings(h, order, kind) {
  if (kind === 'deposit') return h.isRefused(order) ? ['refunding', 'refunded'] : ['minted']
  return kind === 'burn' && h.isRefused(order) ? ['owed'] : ['released']
}

function untruthOfDepth(h, block, { confirmations: { have, need } }, amount, span) {
  if (need !== h.depth(block, amount)) return `lane ${laneOf(amount)} does not need ${need} confirmations`
  if (h.reached(block.ledger, block.number + have - 1).notBefore > span.to) return `it did not have ${have} confirmations`
  if (have < need && h.reached(block.ledger, block.number + have, span.to).seen < span.from) return `it had more than ${have} confirmations`
}

export function apiOwnsUp(h, broke) {
  const answers = [...h.statuses, ...h.reserves].filter(({ asOf }) => asOf)
  const atStart = heightsAt(h, 'down')
  for (const answer of answers.filter(({ asOf }) => !asOf.behind)) {
    for (const ledger of LEDGERS) {
      const height = answer.asOf[ledger]
      // After a gap between blocks, the newest is fresh while the one before it, which may still be served for a moment, is not.
      const next = h.reached(ledger, height + 1, answer.at)
      const isBeingIndexed = next.notBefore <= answer.at && next.notBefore >= answer.asked - INDEXING_MS
      // A shorter branch has newer blocks at the heights that it gave up.
      const stamps = h.atHeight(`${ledger} ${height}`).map(({ stamp, notBefore }) => (notBefore <= answer.at ? stamp : 0))
      if (answer.asked - Math.max(h.reached(ledger, height).notBefore, ...stamps) > API_MAX_HEAD_AGE_MS[ledger] && !isBeingIndexed)
        broke(`it is far behind on ${ledger}, and denies it`, answer)
      if (next.seen < answer.asked - INDEXING_MS - STALE_MS) broke(`a block of ${ledger} has long waited to be indexed, and it denies that`, answer)
      if (restartsBy(h, answer.by, answer.asked).some((fault) => height < atStart(answer.at).get(fault)[ledger]))
        broke('it answers from before it started', answer)
    }
  }
  for (const answer of h.reserves) {
    const had = (ledger, amount) => h.atHeight(`${ledger} ${answer.asOf[ledger]}`).some(({ held, owed }) => held - owed === amountOf({ amount }))
    if (!had('ashgrove', answer.backing) || !had('brindle', answer.supply)) broke('its reserves are not those of its blocks', answer)
    if (Number(answer.unmatched) && !answer.asOf.behind) broke('it reports a theft of an honest bridge', answer)
  }
  if (!h.reserves.length) broke('it never answered')
  return `${answers.length} answers, ${answers.filter(({ asOf }) => asOf.behind).length} of them marked behind`
}

/** Whether a cap explains a lane's wait at a block of the destination, as docs/api.md defines that. */
function isCapped(h, { ledger, cursors, allowance: { limits, dailyRoom, burstRoom } }, lane) {
  const first = h.outboxes[other(ledger)][lane][cursors[lane].count]
  return first?.amount > Math.min(dailyRoom[lane], burstRoom[lane]) || burstRoom[0] < limits.burst / 2
}

/**
 * The least time for which the oldest undelivered transfer from `source` can have been final, when an answer was made.
 * `unexplained` has the least and the most, without the lanes whose wait a cap explains.
 */
function oldestWait(h, source, answer) {
  const span = spanOf(h, answer)
  const heads = h.all.filter((block) => block.ledger === other(source) && stood(block, span) && !h.wasPassed(block, span))
  const finalities = (choose, lanes) =>
    lanes.flatMap((lane) => {
      const cursor = choose(...heads.map(({ cursors }) => cursors[lane].count))
      const block = h.chain[source].find(({ outbox }) => outbox[lane].count > cursor)
      return block ? [h.reached(source, finalAt(block, lane), span.to)] : []
    })
  const least = (lanes) => span.from - Math.min(...finalities(Math.max, lanes).map(({ seen }) => seen))
  const most = (lanes) => span.to - Math.min(...finalities(Math.min, lanes).map(({ notBefore }) => notBefore))
  const uncapped = (quantifier) => [0, 1, 2].filter((lane) => heads[quantifier]((head) => !isCapped(h, head, lane)))
  return { least: least([0, 1, 2]), unexplained: { least: least(uncapped('every')), most: most(uncapped('some')) } }
}

export function healthIsTrue(h, broke) {
  const said = {}
  for (const answer of h.healths) {
    const span = spanOf(h, answer)
    const paused = LEDGERS.some((ledger) => h.all.every((block) => block.ledger !== ledger || block.paused || !stood(block, span) || h.wasPassed(block, span)))
    const worst = HEALTHS[Math.max(...LEDGERS.map((source) => HEALTHS.indexOf(answer[DIRECTION[source]].health)))]
    if (answer.health !== worst) broke('it is not the health of the direction that is worse off', answer)
    if (paused && (answer.behind ? answer.health === 'ok' : answer.health !== 'paused')) broke('the bridge was paused', answer)
    const wasPaused = (block) => block.paused && block.notBefore <= span.to && (answer.behind || !h.wasPassed(block, span))
    if (answer.health === 'paused' && !h.all.some(wasPaused)) broke('the bridge was not paused', answer)
    for (const source of LEDGERS) {
      const [{ health, reason }, { least, unexplained }] = [answer[DIRECTION[source]], oldestWait(h, source, answer)]
      if (health === 'ok' && least > LATE_MS) broke(`a transfer from ${source} had waited ${least} ms`, answer)
      if (health === 'degraded' && unexplained.least > STALLED_MS && reason !== 'stale' && !h.incident) broke(`${source} had stalled`, answer)
      if (health === 'stalled' && !(unexplained.most > STALLED_MS) && !h.incident) broke(`no transfer from ${source} had waited a minute`, answer)
    }
    said[answer.health] = (said[answer.health] ?? 0) + 1
  }
  if (!said.ok) broke('it was never ok')
  return Object.entries(said)
    .map(([health, count]) => `${count} ${health}`)
    .join(', ')
}

/** Exit code 0 names the transaction that paid, and 2 says that nothing was sent. */
export function commandsAreTrue(h, broke) {
  const done = h.commands.filter(({ code }) => code === 0)
  for (const command of done) {
    const paid = h.taken(command.amount).some(({ tx, block }) => tx === command.json.source.hash && stood(block, spanOf(h, command)))
    if (!paid) broke('that transaction had not paid', command)
  }
  for (const command of h.commands.filter(({ code }) => code > 1)) broke('a sound order was refused', command)
  return `${done.length} runs for ${new Set(done.map(({ amount }) => amount)).size} payments`
}
