// biome-ignore-all lint/suspicious/noAssignInExpressions: each lie is one expression, so that the lies read as a table.
// Lies about the gateway and about statements, for doctor.mjs.
import { zeroAddress } from 'viem'
import * as books from './books.mjs'
import * as events from './events.mjs'
import * as gateway from './gateway.mjs'
import * as money from './money.mjs'
import * as treasury from './treasury.mjs'
import * as webhooks from './webhooks.mjs'

const tip = (r, ledger) => r.blocks[r.end[ledger].hash]
const orderOf = (r, { amount }) => r.orders[(amount % 1e6) - 1]
const report = (r, what, status, wanted = () => true) =>
  r.reports.findLast((each) => each.amount && each.what === what && each.status === status && wanted(orderOf(r, each)))
const ended = (r, status, form, ledger = 'ashgrove') =>
  orderOf(
    r,
    report(r, 'list', status, (order) => order.form === form && order.ledger === ledger),
  )
const refusedPost = (r) => r.signedPosts.find(({ retryAfter }) => retryAfter)
/** Adds a request of two payments that is refused twice, and has the receiver take only the first of them alone. */
function divideAndForget(r) {
  const events = [-1, -2].map((number) => ({ number, payment: `pay_${number}` }))
  const whole = { ...refusedPost(r), id: 'whole', events, retryAfter: false }
  r.signedPosts.push(whole, whole, { ...whole, id: 'part', events: events.slice(0, 1), taken: true })
}
const without = (r, unwanted) => (r.reports = r.reports.filter((each) => !unwanted(each)))

/** Has Brindle's token move an order's money in the last block. */
const move = (r, { sender: from, recipient, amount }, to = recipient) => tip(r, 'brindle').events.push({ name: 'Transfer', tx: '0x', from, to, amount })

/** Gives one report a changed copy of its `terms` or its `place`. */
function rewrite(r, each, part, change) {
  const value = JSON.parse(r.texts[each[part]])
  change(value)
  each[part] = r.texts.push(JSON.stringify(value)) - 1
}

function neverPay(r) {
  const { amount } = ended(r, 'succeeded', 'sponsored', 'brindle')
  for (const block of Object.values(r.blocks)) block.events = block.events.filter((event) => event.name !== 'Transfer' || event.amount !== amount)
}

function payLast(r) {
  const waiting = r.reports.filter(({ reason }) => reason === 'float_short').map((each) => orderOf(r, each))
  const order = waiting.find(({ fate, recipient }) => !fate && r.recipients.includes(recipient))
  for (const block of Object.values(r.blocks)) block.events = block.events.filter(({ amount }) => amount !== order.amount)
  move(r, order)
}

function refuse(r, what, status, code) {
  const { amount, at } = report(r, 'list', 'succeeded')
  r.refusals.push({ amount, what, asked: at, at, status, code })
}

/** Gives a call's 503 twelve seconds after a time, and after the last fault. */
function keepWaiting(r, call, since) {
  const at = Math.max(...r.faults.map(({ ready }) => ready), r.reorgs.at(-1).at, since) + 12_000
  r.calls.push({ ...call, asked: at - 4000, at, status: 503 })
}

function keepCancelling(r) {
  const { amount } = r.calls.findLast(({ what }) => what === 'cancel')
  keepWaiting(r, { what: 'cancel', amount, error: 'the payment will not be sent, but ends only once Brindle has' }, orderOf(r, { amount }).cancelling)
}

/** The refusal of a small payment. */
const aPending = (r) => r.calls.findLast(({ code, amount }) => code === 'refusal_pending' && amount < 100e6)

function forgetEvent(way) {
  return (r, { number } = report(r, 'archive', 'sent')) => without(r, (each) => each.what === way && each.number === number)
}

const aStatement = (r) => r.statements.findLast(({ json }) => json?.ashgrove.outside && json.ashgrove.sent.count && !json.final).json
const aPage = (r) => r.selections.findLast(({ isWhole, pages }) => isWhole && pages.length === 1 && pages[0].transfers[0]?.id).pages[0]

const BOOKS = [
  ['a statement that lacks a deposit', books.statementsAreTrue, (r) => aStatement(r).ashgrove.sent.count--],
  ['a closing balance of the block before', books.statementsAreTrue, (r) => aStatement(r).ashgrove.closing.block--],
  ['a final statement of a period that has not ended', books.statementsAreTrue, (r) => (r.statements.findLast(({ json }) => json).json.final = true)],
  ['a filtered list that lacks a transfer', books.filtersAreExact, (r) => aPage(r).transfers.shift()],
  ['a filter that is ignored', books.filtersAreExact, (r) => (r.selections.find(({ pages }) => pages[0] === aPage(r)).filter.from = '2100-01-01')],
  ['a wrong word on lateness', books.filtersAreExact, (r, [transfer] = aPage(r).transfers) => (transfer.late = !transfer.late)],
  ['a fee that was not paid', books.filtersAreExact, (r) => (aPage(r).transfers[0].fee_wei = '1')],
  ['an export that is cut short', books.exportsAreWhole, (r) => r.exports[0].rows.splice(1000)],
  ['a refill that is not booked', treasury.statementsAddUp, (r) => r.gatewayStatements[0].json.refills.sent.count--],
  ['an order that is booked though no batch had it', treasury.statementsAddUp, (r) => Object.values(r.blocks).map((block) => delete block.carried)],
  ['gas for a dropped transaction', treasury.statementsAddUp, (r) => r.gatewayStatements[1].json.brindle.gas[0].transactions++],
  ['a line that comes twice', treasury.statementsAddUp, ({ gatewayStatements: [{ lines }] }) => lines.push(lines.find(({ kind }) => kind === 'instant'))],
  [
    'a reference that a spreadsheet would run',
    treasury.statementsAddUp,
    (r) => (r.gatewayStatements[0].lines.find(({ reference }) => reference === "'=1+1").reference = '=1+1'),
  ],
]

export const GATEWAY = [
  ...BOOKS,
  ['an acknowledged payment that is never made', gateway.acknowledgedEndOnce, neverPay],
  ['an instant payment that is made twice', gateway.acknowledgedEndOnce, (r) => move(r, ended(r, 'succeeded', 'instant'))],
  ['a failed payment that is made', gateway.acknowledgedEndOnce, (r) => move(r, ended(r, 'failed', 'instant'))],
  [
    'a refused request that is paid',
    gateway.acknowledgedEndOnce,
    (r) =>
      move(
        r,
        r.orders.find(({ fate }) => fate === 'mistaken'),
      ),
  ],
  ['an order that is cancelled before its deadline', gateway.acknowledgedEndOnce, (r) => (ended(r, 'cancelled', 'sponsored', 'brindle').validBefore += 3600)],
  ['an order that is set aside for good', gateway.acknowledgedEndOnce, (r) => (orderOf(r, report(r, 'list', 'queued')).validBefore -= 3600)],
  ['a payment that stays queued', gateway.acknowledgedEndOnce, (r) => (report(r, 'list', 'succeeded').status = 'queued')],
  ['a payment that nobody asked for', gateway.nothingIsUnrequested, (r) => move(r, { ...ended(r, 'succeeded', 'instant'), amount: 1 })],
  ['a treasury that is a millionth short', money.balancesAddUp, (r) => r.end.brindle.accounts[r.company.treasury].gained--],
  ['a second ID for one key', gateway.keysGiveOnePayment, (r) => rewrite(r, report(r, 'create', 'queued'), 'terms', (terms) => (terms[0] = 'pay_0'))],
  ['a second time of creation', gateway.keysGiveOnePayment, (r) => rewrite(r, report(r, 'create', 'queued'), 'terms', (terms) => (terms[2] = ''))],
  ['a reference that has changed', gateway.keysGiveOnePayment, (r) => (ended(r, 'succeeded', 'treasury').reference += ' ')],
  ['a replica that does not know a payment', gateway.keysGiveOnePayment, (r) => refuse(r, 'get', 404, 'not_found')],
  ['another body that is taken under a used key', gateway.keysGiveOnePayment, (r) => (report(r, 'get', 'sent').what = 'idempotency_conflict')],
  ['"sent" after "succeeded"', gateway.endsNeverChange, (r) => r.reports.push({ ...report(r, 'list', 'succeeded'), status: 'sent', asked: Infinity })],
  ['"failed" after "cancelled"', gateway.endsNeverChange, (r) => (report(r, 'list', 'cancelled').status = 'failed')],
  ['"delivered" of what was only sent', gateway.reportsAreTrue, (r) => (report(r, 'webhook', 'sent').status = 'delivered')],
  ['"succeeded" before it is final', gateway.reportsAreTrue, (r) => (report(r, 'webhook', 'delivered', ({ form }) => form !== 'instant').status = 'succeeded')],
  ['the same of an instant payment', gateway.reportsAreTrue, (r) => (report(r, 'webhook', 'delivered', ({ form }) => form === 'instant').status = 'succeeded')],
  ['"refunded" of a mint', gateway.reportsAreTrue, (r) => (report(r, 'get', 'succeeded', ({ form }) => form === 'treasury').status = 'refunded')],
  ["another's transfer", gateway.reportsAreTrue, (r) => (report(r, 'get', 'sent').transfer += '0')],
  ['another block of its source', gateway.reportsAreTrue, (r) => rewrite(r, report(r, 'get', 'sent'), 'place', ({ source }) => source.block--)],
  ['a cancelled payment that is made', gateway.cancelledIsNeverPaid, (r) => move(r, ended(r, 'cancelled', 'instant'))],
  ['a cancellation that nobody asked for', gateway.cancelledIsNeverPaid, (r) => (ended(r, 'cancelled', 'treasury').cancelling = undefined)],
  [
    'a denied payment that is made',
    gateway.screeningComesFirst,
    (r) =>
      move(
        r,
        r.orders.find(({ fate }) => fate === 'denied'),
      ),
  ],
  ['an instant payment that crosses the bridge', gateway.instantsComeFromTheFloat, (r) => move(r, ended(r, 'succeeded', 'instant'), zeroAddress)],
  ['an instant payment to another', gateway.instantsComeFromTheFloat, (r) => (ended(r, 'succeeded', 'instant').recipient = r.company.treasury)],
  ['a payment that is passed while it waits for the float', gateway.shortFloatKeepsOrder, payLast],
  ['a list that lacks a payment', gateway.listsAreWhole, (r) => r.listings.at(-1).amounts.pop()],
  ['a list in the wrong order', gateway.listsAreWhole, (r) => r.listings[0].amounts.reverse()],
  ['a 503 with no fault', gateway.requestsAreAnswered, (r) => r.calls.push({ ...r.calls.at(-1), asked: 0, at: 0, status: 503 })],
  ['a cancellation that waits for an undisturbed Brindle', gateway.requestsAreAnswered, keepCancelling],
  ['a refusal that waits for an undisturbed Brindle', gateway.requestsAreAnswered, (r) => keepWaiting(r, aPending(r), aPending(r).at)],
  ['a pending refusal that is then taken', gateway.pendingRefusalsAreGiven, (r) => (r.calls.findLast(({ key }) => key === aPending(r).key).status = 200)],
  ['a pending refusal that never comes', gateway.pendingRefusalsAreGiven, (r) => r.calls.push({ ...aPending(r), key: 'forgotten' })],
  ['an event that the reader is not given', events.feedMissesNothing, forgetEvent('feed')],
  ['an event that is not posted', events.feedMissesNothing, forgetEvent('webhook')],
  ['a post with a wrong signature', events.webhookTellsEveryChange, (r) => (r.signedPosts[0].signature += '=')],
  ['a retry with another body', webhooks.idsNameBodies, (r) => (refusedPost(r).digest = '')],
  ['a retry under another ID', webhooks.retriesKeepTheRules, (r) => (refusedPost(r).id = '')],
  ['a divided request that loses a payment', webhooks.retriesKeepTheRules, divideAndForget],
  ['a retry before its time', webhooks.retriesKeepTheRules, (r) => (refusedPost(r).retryAfter += 2)],
  ['events out of order', events.webhookTellsEveryChange, (r) => (report(r, 'webhook', 'succeeded', ({ form }) => form === 'treasury').number = 1)],
  [
    'an end that is not posted',
    events.webhookTellsEveryChange,
    (r, { amount } = report(r, 'list', 'succeeded')) => without(r, (each) => each.what === 'webhook' && each.amount === amount && each.status === 'succeeded'),
  ],
]

function loseReasonEarly({ reports, losses }) {
  const failures = reports.filter(({ status, at }) => status === 'failed' && at < losses[0].at)
  failures.find((later, i) => failures.slice(0, i).some(({ amount }) => amount === later.amount)).reason = 'reason_lost'
}

export const AMNESIA = [
  ['a payment that is made again after a recovery', gateway.acknowledgedEndOnce, (r) => move(r, ended(r, 'succeeded', 'instant'))],
  [
    'a cancellation that a recovery forgets',
    gateway.cancelledIsNeverPaid,
    (r) =>
      move(
        r,
        r.orders.find(({ isCancelled }) => isCancelled),
      ),
  ],
  ['a reason that is lost while the database is whole', gateway.endsNeverChange, loseReasonEarly],
  [
    'a success that fails after a recovery',
    gateway.endsNeverChange,
    (r) =>
      Object.assign(
        r.reports.findLast(({ status, amount }) => status === 'succeeded' && amount === r.reports.find((each) => each.status === 'succeeded').amount),
        { status: 'failed', reason: 'reason_lost' },
      ),
  ],
  ['a new ID after a recovery', gateway.keysGiveOnePayment, ({ reports: [{ terms }], texts }) => (texts[terms] = texts[terms].replace(/pay_\w+/, 'pay_0'))],
  [
    'another transaction after a recovery',
    gateway.endsNeverChange,
    (r) =>
      rewrite(
        r,
        r.reports.find(({ status }) => status === 'succeeded'),
        'place',
        ({ source }) => (source.hash = '0x'),
      ),
  ],
]

const meant = (r, form, isDue) => r.orders.find((order) => order.form === form && order.isDue === isDue)

export const REPEATS = [
  ['a deposit that is also paid instantly', gateway.repeatsPayNothing, (r) => move(r, meant(r, 'treasury', true))],
  ['a cancelled order that is sent after all', gateway.repeatsPayNothing, (r) => move(r, meant(r, 'sponsored', false))],
  [
    '"cancelled" of an order that a stranger then submits',
    gateway.repeatsPayNothing,
    (r) => (report(r, 'cancel', 'queued', ({ isDue }) => isDue).status = 'cancelled'),
  ],
]

export const SURGE = [['one lost payment in half a million', gateway.acknowledgedEndOnce, neverPay]]
