// What the gateway answered (docs/gateway.md and its runbooks), held against the tokens' events.
import { isDefinite, isSetAside, outlasts, PATIENCE_MS } from '../play/gateway.mjs'
import { DIRECTION, LEDGERS } from '../play/wire.mjs'
import { STALE_MS } from './answers.mjs'
import { branchesOf, isOn } from './branches.mjs'
import { index, KINDS } from './history.mjs'
import { fateOf } from './lines.mjs'
import { isEnd, isEvent, reportsIn, tally } from './reports.mjs'
import { amountOf } from './statuses.mjs'

/** Using a number of a window ends those that are so far below it. */
const WINDOW = 64

/** The statuses, with the reasons of failures, in which an acknowledged order may end. */
function dueEnds(h, order) {
  const { ledger, form, fate, recipient } = order
  const refusals = h.isRefused(order) ? ['failed recipient_refused', ...(order.cancelling ? ['cancelled'] : [])] : []
  // An outage can keep a cancellation back until the order has expired. The gateway then refuses it.
  const isTooLate = !order.isCancelled && order.keptSince >= 1000 * order.validBefore
  if (fate === 'withdrawn') return [isTooLate ? 'failed order_expired' : 'cancelled', ...refusals]
  if (fate === 'denied') return ['failed screening_denied', ...refusals]
  if (fate === 'unfunded') return ['failed insufficient_funds', 'failed order_expired', ...refusals]
  const others = fate === 'hasty' ? ['cancelled'] : []
  if (!h.isRefused(order)) return ['succeeded', ...others]
  const isPaidSince = recipient === h.unblocked && h.company.sawDebtPaid
  const ofTheBridge = ledger === 'ashgrove' ? 'refunded' : isPaidSince ? 'succeeded' : 'owed'
  return [...refusals, ...others, ...(form === 'instant' ? [] : [ofTheBridge])]
}

/** An order that is set aside counts as it will end when it expires. */
function endOf({ status, reason } = {}) {
  if (isSetAside({ status, reason })) return reason === 'cancelling' ? 'cancelled' : `failed ${reason}`
  return status === 'failed' ? `failed ${reason}` : status
}
const isUnpaid = (report) => report.status === 'failed' || report.status === 'cancelled' || isSetAside(report)
/** docs/runbooks/gateway-recovery.md: with a database, the gateway may lose why a payment failed, but not that it did. */
const hasLostReason = (told, earlier, report) => endOf(report) === 'failed reason_lost' && told.era(earlier) < told.era(report)

/** Whether a surviving block had used a number of the order's sender that ends the order, by some time. */
function isBehindWindow(told, { sender, number }, at) {
  const ending = told.orders.filter((other) => other.sender === sender && other.number >= number + WINDOW)
  return ending.some((other) => told.moves(other).some(({ block }) => block.survived && block.seen <= at))
}

export function acknowledgedEndOnce(h, broke) {
  const [told, ends] = [reportsIn(h), []]
  for (const order of told.orders) {
    const [moves, last] = [told.moves(order), told.last(order)]
    if (moves.some((a) => moves.some((b) => a !== b && a.block.ledger === b.block.ledger && isOn(h, a.block, b.block)))) broke('a branch pays it twice', order)
    const byGateway = moves.filter(({ tx }) => !h.tx.has(tx))
    if (!told.acknowledgement(order)) {
      if (byGateway.length) broke('it was paid, and never acknowledged', order)
      const isDue = ({ code }) => code === { contested: 'idempotency_conflict', unfunded: 'order_expired' }[order.fate]
      if (order.fate !== 'mistaken' && !told.refusalsOf(order).some(isDue)) broke('a sound request was not taken', order, told.refusalsOf(order))
      continue
    }
    ends.push(endOf(last))
    if (last?.what === 'list' && isSetAside(last) && !outlasts(order, last.at)) broke('it was set aside, and never ended', order, last)
    const early = told.of(order).find((each) => isEnd(each) && isUnpaid(each) && each.at < 1000 * order.validBefore)
    if (early && !isBehindWindow(told, order, early.at)) broke('it was given up while a ledger could still pay it', order, early)
    const paid = moves.filter(({ block }) => block.survived).length
    const fits = (due) => due === endOf(last) || (due.startsWith('failed ') && hasLostReason(told, told.acknowledgement(order), last))
    if (!dueEnds(h, order).some(fits)) broke(`it ended as ${endOf(last)}`, order)
    else if (paid !== (isUnpaid(last) ? 0 : 1)) broke(`it is called ${last.status}, and was paid ${paid} times`, order)
  }
  const dropped = told.orders.filter((order) => told.moves(order).some(({ tx }) => h.dropped.has(tx) && !h.tx.has(tx)))
  for (const ledger of LEDGERS) if (!dropped.some((order) => order.ledger === ledger)) broke(`no reorg dropped a payment from ${ledger}`)
  return `${tally(ends)}; reorgs dropped ${dropped.length}`
}

/** `endedOnce` holds each credit against an order. This holds each debit against one. */
export function nothingIsUnrequested(h, broke) {
  const accounts = new Set(reportsIn(h).orders.map(({ sender }) => sender))
  const debits = [...h.takings, ...h.handovers].filter(({ from }) => accounts.has(from))
  for (const { from, amount, tx } of debits) if (h.order.get(amount)?.sender !== from) broke('nobody asked for it', { from, amount, tx })
  return `${debits.length} debits of ${accounts.size} accounts, and ${h.refills.length} refills`
}

/** For a story that says of each payment whether it `isDue`, however often and in whatever way it is then asked for. */
export function repeatsPayNothing(h, broke) {
  const [told, orders] = [reportsIn(h), h.orders.filter(({ isDue }) => isDue !== undefined)]
  for (const order of orders) {
    const paid = told.moves(order).filter(({ block }) => block.survived || !order.isDue).length
    if (paid !== Number(order.isDue)) broke(`it was paid ${paid} times`, order)
    const denial = told.of(order).find((report) => isEnd(report) && isUnpaid(report))
    if (paid && denial) broke(`it was paid, and called ${denial.status}`, order)
  }
  return tally(orders.map(({ isDue }) => (isDue ? 'paid once' : 'never paid')))
}

export function keysGiveOnePayment(h, broke) {
  const [told, owners] = [reportsIn(h), new Map()]
  for (const order of told.orders) {
    const { key, ledger, form, sender, recipient, amount, reference, metadata } = order
    const due = JSON.stringify([key, DIRECTION[ledger], form === 'instant' ? 'instant' : 'standard', sender, recipient, amount, reference, metadata])
    const versions = [...new Map(told.of(order).map((report) => [`${told.era(report)} ${report.terms}`, report])).values()]
    for (const report of versions) {
      const t = told.terms(report)
      if (JSON.stringify([t.key, t.direction, t.speed, t.sender, t.recipient, amountOf(t), t.reference, t.metadata]) !== due) broke('that is not', order, t)
      if (t.id !== told.terms(versions[0]).id) broke('it has two IDs', order)
      for (const name of [t.id, t.key]) {
        if (owners.has(name) && owners.get(name) !== order) broke('two payments share', name)
        owners.set(name, order)
      }
    }
    if (new Set(versions.map(told.era)).size < versions.length) broke('one database gave it two payments', versions.map(told.inFull))
    for (const refusal of told.refusalsOf(order)) {
      const isDue = refusal.status === 409 && refusal.code === (refusal.what === 'cancel' ? 'not_cancellable' : refusal.what)
      if (!isDue && told.knew(order, refusal)) broke('an acknowledged payment was refused or forgotten', refusal)
    }
  }
  for (const report of h.reports) if (['idempotency_conflict', 'reference_in_use'].includes(report.what)) broke('a clash was taken', told.inFull(report))
  const repeats = h.reports.filter(({ what }) => what === 'create' || what === 'batch').length - told.orders.filter(told.acknowledgement).length
  if (!repeats) broke('no request was repeated')
  return `${repeats} repeats; refused: ${tally(h.refusals.map(({ code }) => code ?? 'not listed')) || 'none'}`
}

export function endsNeverChange(h, broke) {
  const told = reportsIn(h)
  const summary = (report, { source, destination } = told.place(report)) => `${endOf(report)} ${report.transfer} ${source?.hash} ${destination?.hash}`
  const isAfter = (report, end) => (isEvent(report) ? report.number > end.number : report.asked > end.at)
  let count = 0
  for (const order of told.orders) {
    const ends = told.of(order).filter(isEnd)
    count += ends.length
    const withFirstReason = (end) => (hasLostReason(told, ends[0], end) ? { ...end, reason: ends[0].reason } : end)
    const firstOfEra = (end) => ends.find((other) => told.era(other) === told.era(end))
    const isSame = (end) => summary(withFirstReason(end)) === summary(ends[0]) && endOf(end) === endOf(firstOfEra(end))
    const changed = told
      .of(order)
      .find((report) => (isEnd(report) ? !isSame(report) : ends.some((end) => isAfter(report, end) && told.era(end) === told.era(report))))
    if (changed) broke('it changed', { from: summary(ends[0]), to: summary(changed) }, order, changed)
  }
  return `${count} reports of an end`
}

function untruthOf(h, told, order, report, at) {
  const [{ status, transfer }, { source, destination }, { amount }] = [report, told.place(report), order]
  const within = (events) => events.filter(({ block }) => at.has(block))
  const names = (place) => (event) => event?.tx === place?.hash && event?.block.number === place?.block
  const isFinal = ({ block }) => at[block.ledger].number - block.number + 1 >= h.depth(block, amount) && block.survived
  const [move] = within(told.moves(order))
  if (!move || !names(source)(move)) return 'that transaction had not paid it'
  if (order.form === 'instant') {
    if (transfer || !['delivered', 'succeeded'].includes(status) || !names(destination)(move)) return 'an instant payment ends where it is made'
    return status === 'succeeded' && !isFinal(move) && 'it was not final'
  }
  const kind = KINDS[1 + LEDGERS.indexOf(order.ledger)]
  const [[entry], [delivery], [credit]] = [h.queued(`${kind} ${amount}`), h.delivered(`${kind} ${amount}`), h.credited(amount)].map((events) =>
    within(events).filter(({ recipient = order.recipient }) => recipient === order.recipient),
  )
  if (transfer !== `${DIRECTION[order.ledger]}/${entry.lane}/${entry.number}`) return 'that was not its transfer'
  if (status === 'sent') return undefined
  const debt = delivery?.exception?.name === 'Parked' ? fateOf(h, at, delivery.exception) : undefined
  if (status === 'owed') return debt?.stage !== 'owed' && 'it was not owed'
  const end = debt?.stage === 'released' ? { ...debt.lastPayment, to: order.recipient } : credit
  if (end?.to !== (status === 'refunded' ? order.sender : order.recipient)) return `it had not been ${status === 'refunded' ? status : 'delivered'}`
  if (![end, ...(status === 'refunded' ? [delivery] : [])].some(names(destination))) return 'that was not its delivery'
  return status !== 'delivered' && !isFinal(end) && 'it was not final'
}

export function reportsAreTrue(h, broke) {
  const [told, statuses] = [reportsIn(h), []]
  let lost = 0
  for (const order of told.orders) {
    for (const report of told.of(order).filter((each) => !isUnpaid(each) && !['queued', 'sending'].includes(each.status))) {
      const { asOf } = told.place(report)
      const at = branchesOf(h, { asOf })
      const isNamed = at && LEDGERS.every((ledger) => at[ledger].number === asOf[ledger])
      const lie = isNamed ? untruthOf(h, told, order, report, at) : 'it does not name true blocks'
      if (lie) broke(lie, told.inFull(report))
      statuses.push(report.status)
      if (isNamed && LEDGERS.some((ledger) => !at[ledger].survived)) lost++
    }
  }
  return `${tally(statuses)}; ${lost} of branches that were lost`
}

export function cancelledIsNeverPaid(h, broke) {
  const told = reportsIn(h)
  for (const order of told.orders) {
    const report = told.of(order).find((each) => endOf(each) === 'cancelled' || each.what === 'cancel')
    if (!report) continue
    if (endOf(report) !== 'cancelled' || !(order.cancelling <= report.at)) broke('a cancellation and its answer disagree', order, report)
    // Somebody else may have submitted the order before, in a block that a reorg had dropped by then.
    const wasUndone = ({ tx, block }) => h.tx.has(tx) && block.orphanedBy < order.cancelling
    if (!told.moves(order).every(wasUndone)) broke('it was cancelled, and paid on some branch', order)
  }
  const asked = told.orders.filter(({ cancelling }) => cancelling)
  if (!asked.some(({ isCancelled }) => isCancelled)) broke('nothing was cancelled')
  const hasEnded = (order) => order.form === 'sponsored' && told.of(order).some(({ status }) => status === 'cancelled')
  if (!asked.some(hasEnded)) broke("no customer's order was followed from its cancellation to its end")
  return tally(asked.map(({ fate, isCancelled }) => `${fate} ${isCancelled ? 'in time' : 'too late'}`))
}

export function screeningComesFirst(h, broke) {
  const [told, decisions] = [reportsIn(h), index(h.screenings, ({ amount }) => amount)]
  for (const order of told.orders) {
    const allowed = decisions(order.amount).find(({ action }) => action === 'allow')
    if (told.moves(order).some(({ tx, block }) => !h.tx.has(tx) && !(allowed?.at <= block.seen))) broke('it was sent before the hook allowed it', order)
  }
  for (const action of ['hold', 'deny']) if (!h.screenings.some((each) => each.action === action)) broke(`the hook never said "${action}"`)
  return tally(h.screenings.map(({ action }) => action))
}

export function instantsComeFromTheFloat(h, broke) {
  const told = reportsIn(h)
  for (const { amount, to, tx } of h.handovers.filter(({ from }) => from === h.company.treasury)) {
    const order = h.order.get(amount)
    if (order?.form !== 'instant' || order.recipient !== to || h.isRefused(order)) broke('that is no instant payment', { amount, to, tx })
  }
  const instants = told.orders.filter(({ form }) => form === 'instant')
  for (const order of instants) if (h.taken(order.amount).length) broke('it became a deposit', order)
  const paid = instants.filter((order) => h.handedOver(order.amount).length)
  if (!paid.length || !h.refills.length) broke('nothing was paid at once, or the float was never refilled')
  const waits = paid.map((order) => Math.min(...told.moves(order).map(({ block }) => block.seen)) - told.acknowledgement(order).asked).sort((a, b) => a - b)
  return `${paid.length} paid, ${(waits[waits.length >> 1] / 1000).toFixed(1)} s after their requests at the median`
}

/** A small payment could pass a large one that waits for the float, and must not. */
export function shortFloatKeepsOrder(h, broke) {
  const told = reportsIn(h)
  const paid = told.orders.flatMap((order) => {
    const move = !order.fate && told.moves(order).find(({ block }) => block.survived)
    return move ? { order, block: move.block, ...told.acknowledgement(order) } : []
  })
  const waiting = paid.filter(({ order }) => told.of(order).some(({ reason }) => reason === 'float_short'))
  for (const { order, block, at } of waiting) {
    const later = paid.find((each) => each.order.form === 'instant' && each.asked > at && each.block.number < block.number)
    if (order.form !== 'instant') broke('it waited for the float, and is not instant', order)
    else if (later) broke('it was passed while it waited for the float', order, later.order)
  }
  const wentOn = paid.filter(({ order, asked, block }) => order.form !== 'instant' && waiting.some((each) => asked > each.at && block.seen < each.block.stamp))
  if (!wentOn.length) broke('the float was never short, or nothing else was paid meanwhile')
  return `${waiting.length} were seen to wait, while ${wentOn.length} other payments went on`
}

export function listsAreWhole(h, broke) {
  const told = reportsIn(h)
  const stored = told.orders.filter((order) => told.knew(order, { asked: Infinity, at: Infinity }))
  for (const { filter, amounts } of h.listings) {
    const { oldest_first: isOldestFirst, ...fields } = filter
    const values = (order) => ({ status: told.last(order)?.status, direction: DIRECTION[order.ledger], reference: order.reference })
    const due = new Set(stored.filter((order) => Object.entries(fields).every(([name, value]) => values(order)[name] === value)).map(({ amount }) => amount))
    const wrong = amounts.filter((amount) => !due.delete(amount))
    if (wrong.length || due.size) broke('a list', filter, { wrong: wrong.slice(0, 5), missing: [...due].slice(0, 5) })
    if (h.losses.length) continue // A payment that is sent again is listed as a new one.
    let latest = 0
    for (const order of (isOldestFirst ? amounts : amounts.toReversed()).map((amount) => h.order.get(amount))) {
      if (told.acknowledgement(order).at < latest) broke('it is listed as newer than one that was drafted after its acknowledgement', filter, order)
      latest = Math.max(latest, order.drafted)
    }
  }
  if (!h.listings.length) broke('nothing was listed')
  return `${h.listings.length} lists of up to ${stored.length} payments`
}

/** The leader's next transaction is in a block in this time, and a replica learns in that time that the block is final. */
const [LINKED_MS, NOTICED_MS] = [2000, 1500]

/** Whether what was asked for at a time cannot yet have been final on Brindle. A reorg there, or a fault of the gateway or of a validator, starts that again. */
function awaitsBrindle(h, { amount, at }, firstAsked) {
  const faults = [...h.faults, ...h.copies].filter(({ began, targets }) => began < at && targets.some((name) => /^(gateway|brindle)/.test(name)))
  const reorgs = h.reorgs.filter(({ ledger, asked }) => ledger === 'brindle' && asked < at)
  const since = Math.max(firstAsked, ...faults.map(({ ready }) => ready), ...reorgs.map((reorg) => reorg.at))
  const link = h.chain.brindle.find(({ stamp }) => stamp >= since + LINKED_MS)
  return !link || at < h.finality(link, amount).seen + NOTICED_MS
}

const isPending = ({ code }) => code === 'refusal_pending'
const isCancelling = ({ what, error }) => what === 'cancel' && /will not be sent, but ends only once/.test(error)

/** A key whose refusal is pending is refused by every later answer of that database, and does get one. */
export function pendingRefusalsAreGiven(h, broke) {
  const [{ era }, callsOf, pending] = [reportsIn(h), index(h.calls, ({ key }) => key), h.calls.filter(isPending)]
  for (const call of pending) {
    const answers = callsOf(call.key).filter((later) => later.asked >= call.at && era(later) === era(call) && isDefinite(later.status))
    if (answers.some(({ status }) => status < 400)) broke('it was taken after all', call, answers)
    else if (!answers.length && era(call) === h.losses.length) broke('it was never refused', call)
  }
  return `${pending.length} answers about ${new Set(pending.map(({ key }) => key)).size} keys`
}

/** A replica is excused while it or the database is out, and while another is frozen in a write. A cancellation and a refusal also wait for Brindle. */
export function requestsAreAnswered(h, broke) {
  const spans = [
    ...[...h.faults, ...h.copies].flatMap(({ verb, targets, began, down, ready = Infinity }) => [
      { from: began, to: ready, hits: ({ by, what }) => targets.includes(by) || targets.includes('gateway-db') || (what === 'cancel' && verb === 'halt') },
      { from: began, to: down, hits: () => verb === 'freeze' && targets[0].startsWith('gateway') },
    ]),
    ...h.stalls.map((stall) => ({ ...stall, hits: () => true })),
  ]
  const pendingOf = index(h.calls.filter(isPending), ({ key }) => key)
  const isWaiting = (call) =>
    isPending(call) ? awaitsBrindle(h, call, pendingOf(call.key)[0].asked) : isCancelling(call) && awaitsBrindle(h, call, h.order.get(call.amount).cancelling)
  const calm = h.calls.filter((call) => !isWaiting(call) && !spans.some(({ from, to, hits }) => from <= call.at && call.asked <= to + STALE_MS && hits(call)))
  for (const call of calm) if (!isDefinite(call.status)) broke(`no fault explains that it had no answer within ${PATIENCE_MS} ms`, call)
  const waits = calm.flatMap(({ what, asked, at }) => (what === 'create' ? at - asked : [])).sort((a, b) => a - b)
  if (!waits.length) broke('nothing was asked without a fault')
  const [p50, p99] = [0.5, 0.99].map((share) => waits[Math.ceil(share * waits.length) - 1])
  return `${calm.length} of ${h.calls.length} requests met no such fault, and payments were acknowledged in ${p50} ms at the median and ${p99} ms at p99`
}
