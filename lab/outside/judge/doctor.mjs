// biome-ignore-all lint/suspicious/useIterableCallbackReturn: each lie is one expression, so that the lies read as a table.
// biome-ignore-all lint/suspicious/noAssignInExpressions: for the same reason.
// Shows that the judge can fail: each of these makes one lie of a true record, and names the check that must notice.
import { zeroAddress, zeroHash } from 'viem'
import { laneOf, other, UNIT } from '../play/wire.mjs'
import * as answers from './answers.mjs'
import * as changes from './changes.mjs'
import * as debts from './debts.mjs'
import * as errands from './errands.mjs'
import * as falseAnswers from './false-answers.mjs'
import * as falseMarkets from './false-markets.mjs'
import * as falseReports from './false-reports.mjs'
import { finalAt, History, KINDS, sum } from './history.mjs'
import { judge } from './judge.mjs'
import * as lanes from './lanes.mjs'
import * as ledgers from './ledgers.mjs'
import * as merchant from './merchant.mjs'
import * as money from './money.mjs'
import * as move from './move.mjs'
import * as named from './named.mjs'
import * as obstacles from './obstacles.mjs'
import * as payrolls from './payrolls.mjs'
import * as quorums from './quorums.mjs'
import * as sieges from './sieges.mjs'
import * as signers from './signers.mjs'
import * as silence from './silence.mjs'
import * as slips from './slips.mjs'
import * as statuses from './statuses.mjs'
import * as tags from './tags.mjs'
import * as theft from './theft.mjs'
import * as views from './views.mjs'

const last = (record, ledger) => record.blocks[record.end[ledger].hash]
const isMint = ({ name, from }) => name === 'Transfer' && from === zeroAddress
const mints = (record) => Object.values(record.blocks).find(({ events }) => events.some(isMint)).events
const checkpoint = (record) => Object.values(record.checkpoints).at(-1)
const laneCheckpoint = (record) => Object.values(record.checkpoints).find(({ lanes }) => lanes[1].hash === zeroHash)
const longPage = (record) => record.pages.findLast(({ after, state, totals }) => !after && state === 'signing' && totals.length > 2)
const loss = (record, count) => record.faults.find(({ ledger, targets }) => ledger && targets.length === count)

/** Leaves a page only its newest checkpoint, though the one before had not been delivered 3 s earlier. The run's last pages may have settled ones. */
function dropUnsettled(record) {
  const { chain } = new History(record)
  const delivered = ({ ledger, at }) => sum(chain[other(ledger)].findLast(({ stamp }) => stamp < at - 3000).cursors.map(({ count }) => count))
  const { totals } = longPage({ pages: record.pages.filter((page) => page.totals.at(-2) > delivered(page)) })
  totals.splice(0, totals.length - 1)
}

const aRow = (record) => record.orders.find(({ form }) => form === 'payroll')
const wholeRun = (record) => record.payrolls.find(({ code, name }) => code === 0 && name === 'deposits')
const copyRun = (record) => record.payrolls.findLast(({ name }) => name === 'copy')
const anExit = (record, ofLoss) => record.exodus.payments.find(({ loss, isStale }) => loss === ofLoss && !isStale)
const aStaleExit = (record) => record.exodus.payments.find(({ isStale }) => isStale)

function answerOneBlockShortAfterWipe(record) {
  const {
    targets: [node],
    ledger,
    undone,
  } = record.faults.find(({ verb, ledger }) => verb === 'wipe' && ledger)
  const known = ledgers.heightBy(
    record.heads.filter((head) => head.ledger === ledger),
    undone,
  )
  record.heads.find((head) => head.node === node && head.hash && head.asked > undone).number = known - 1
}

function returnToReorgBlock(record) {
  const [hash] = record.reorgs[0].added
  const { ledger, number } = record.blocks[hash]
  const { node } = record.heads.find((head) => head.ledger === ledger && !record.faults.some(({ targets }) => targets.includes(head.node)))
  record.heads.push({ node, ledger, hash, number, asked: Infinity, at: Infinity })
}

const ends = (record) => record.statuses.map(({ transfers }) => transfers?.[0]).filter((transfer) => transfer?.stage === 'minted')
const waitingFor = (record, why) => record.statuses.flatMap(({ transfers }) => transfers ?? []).filter(({ reason }) => reason === why)
const blocks = (record, wanted) =>
  Object.values(record.blocks)
    .filter(wanted)
    .sort((a, b) => a.number - b.number)
const aDelivery = (record) => mints(record).find(({ entries }) => entries)
const withoutOne = (events, type) => events.filter((event) => event.type !== type || event.amount !== events.find((each) => each.type === type).amount)

function refuseOneEventForGood({ posts }) {
  const { id } = posts.flatMap(({ events }) => events).find(({ type }) => type === 'final')
  for (const post of posts) post.taken &&= !post.events.some((event) => event.id === id)
}

function mintDroppedAgain(record) {
  const { dropped } = record.reorgs.find(({ orphaned }) => orphaned.length > 8)
  const amounts = record.txs.filter(({ hash }) => dropped.includes(hash)).flatMap((tx) => tx.amounts)
  last(record, 'brindle').events.push(
    blocks(record, () => true)
      .flatMap(({ events }) => events)
      .find((event) => isMint(event) && amounts.includes(event.amount)),
  )
}

function listOnceMore({ orders, lists: [{ transfers }] }, stage) {
  const sentOnce = new Set(orders.filter(({ form }) => form === 'plain').map(({ amount }) => amount))
  transfers.push({ ...transfers.find((transfer) => transfer.stage === 'minted' && sentOnce.has(statuses.amountOf(transfer))), stage })
}

function acceptJustAfterFreeze(record) {
  const { ledger, down } = loss(record, 2)
  record.txs.push({ ledger, hash: zeroHash, amounts: [], answers: [{ asked: down + 1, at: down + 6 }] })
}

function acceptWhileFreezeIsUnconfirmed(record) {
  acceptJustAfterFreeze(record)
  loss(record, 2).down += 3000
}

function hideDebtPayment(record) {
  const h = new History(record)
  const { block } = h.events('Transfer').find(({ to, block }) => to === h.unblocked && block.survived)
  const isDebt = (event) => h.order.get(statuses.amountOf(event)).recipient === h.unblocked
  record.stream = record.stream.filter((event) => !(event.type === 'delivered' && event.block === block.number && isDebt(event)))
}

/** Has the stream say that a debt was paid, in the block that `alter` returns when it is given the true payment. */
const claimDebtPaid = (alter) => (record) => {
  const h = new History(record)
  const isPayment = ({ name, to }) => name === 'Transfer' && to === record.unblocked
  const [block] = blocks(record, ({ events }) => events.some(isPayment))
  const { amount } = record.orders.find((order) => order.recipient === record.unblocked && h.taking(order))
  const claimed = alter({ record, block, payment: block.events.find(isPayment) })
  record.stream.push({
    type: 'delivered',
    ledger: 'ashgrove',
    block: claimed.number,
    block_hash: claimed.hash,
    id: 'claimed',
    amount: `${amount / UNIT}`,
    at: record.closed,
  })
}

function giveToCreditor({ record, block, payment }) {
  const parent = record.blocks[block.parent]
  parent.events.push({ ...payment, from: record.orders[0].sender, tx: zeroHash })
  return parent
}

function payBeforeTheDebt({ record, payment }) {
  const [early] = blocks(record, ({ ledger, number }) => ledger === 'ashgrove' && number === 1)
  early.events.push(payment)
  return early
}

function payTooLittle({ block, payment }) {
  payment.amount--
  return block
}

const unbacked = (record) => record.incident.audit.json.faults.filter(({ kind }) => kind === 'unbacked')

/** Delivers a refund of a vanished deposit in the block of the pause, with no payment yet. */
function refundVanishedDeposit(record) {
  const { sender, recipient, ...transfer } = unbacked(record)[0].transfer
  const amount = statuses.amountOf(transfer)
  const entries = [{ kind: KINDS.indexOf('refund'), sender: recipient.toLowerCase(), recipient: sender.toLowerCase(), amount, detail: 0 }]
  const [{ events }] = blocks(record, ({ ledger, paused }) => ledger === 'ashgrove' && paused)
  events.push({ name: 'Delivered', lane: 0, previous: { count: 999_999 }, voided: '0x0', uncredited: '0x0', entries, tx: zeroHash })
  return { events, amount, to: sender.toLowerCase() }
}

function payRefundOfVanishedDeposit(record) {
  const { events, amount, to } = refundVanishedDeposit(record)
  events.push({ name: 'Transfer', from: record.ledgers.ashgrove.custodian, to, amount, tx: zeroHash })
  record.incident.paidIn += amount // The shortfall stays right, so only the missing name can be noticed.
}

function accuseUnpaidRefund(record) {
  const transfer = { kind: 'refund', lane: 0, number: 1_000_000, amount: `${refundVanishedDeposit(record).amount / UNIT}` }
  record.incident.audit.json.faults.push({ kind: 'unbacked', ledger: 'ashgrove', transfer })
}

function payVoidedRefund(record) {
  const { sender: to, ...transfer } = record.incident.audit.json.faults.find(({ text }) => /skipped/.test(text)).transfer
  const payment = { name: 'Transfer', from: record.ledgers.ashgrove.custodian, to: to.toLowerCase(), amount: statuses.amountOf(transfer), tx: zeroHash }
  last(record, 'ashgrove').events.push(payment)
}

function accuseTrueRefund(record) {
  const h = new History(record)
  const { kind, lane, number, amount } = h.consumed.find((entry) => entry.kind === 'refund' && entry.block.survived && h.taking(entry))
  record.incident.audit.json.faults.push({ kind: 'unbacked', ledger: 'ashgrove', transfer: { kind, lane, number, amount: `${amount / UNIT}` } })
}

const voided = (record) => record.statuses.flatMap(({ transfers }) => transfers ?? []).find(({ stage }) => stage === 'voided').void
const setHealth = (answer, health) => [answer, answer.deposits, answer.payouts].forEach((part) => (part.health = health))
const stalled = (record) => record.healths.filter(({ health }) => health === 'stalled')

/** Has the burst cap half spent once a stall is a minute old, and the replicas blame that, although no lane has moved. */
function blameAHalfSpentCap(record) {
  const [{ asked }] = stalled(record)
  for (const { allowance } of blocks(record, ({ stamp }) => stamp > asked)) allowance.burstRoom[0] = allowance.limits.burst / 2 - 1
  record.healths = record.healths.filter(({ at }) => at < asked || at > asked + 8000) // These could be of blocks on either side.
  for (const answer of stalled(record)) setHealth(answer, 'degraded')
}

const listing = (record) => record.governance.find(({ ashgrove }) => ashgrove.scheduled.length).ashgrove
const changed = (record) => blocks(record, ({ ledger, confirmations }) => ledger === 'ashgrove' && confirmations.changedAt)

function payRacedReferenceAgain(record) {
  const taking = new History(record).taking(record.races.find(({ ledger }) => ledger === 'ashgrove'))
  last(record, 'ashgrove').events.push({ ...taking, block: undefined, tx: zeroHash })
}

/** A payment of the Vault for several entries, with the events of its block. */
function mergedPayment(record) {
  const h = new History(record)
  const { block, tx, to } = h.payments.find(({ block, amount }) => block.ledger === 'ashgrove' && block.survived && !h.order.has(amount))
  const { events } = record.blocks[block.hash]
  return { events, payment: events.find((event) => event.name === 'Transfer' && event.tx === tx && event.to === to) }
}

function payAgain(record) {
  const { events, payment } = mergedPayment(record)
  events.push(payment)
}

function payInTwo(record) {
  const { events, payment } = mergedPayment(record)
  events.push({ ...payment, amount: 1 })
  payment.amount--
}

function hideParked(record) {
  const [block] = blocks(record, ({ events }) => events.some(({ name }) => name === 'Parked'))
  block.events = block.events.filter(({ name }) => name !== 'Parked')
}

/** Repeats a page a moment later, with a change. */
function repeatPage(record, page, change) {
  record.pages.push({ ...page, asked: page.at + 1, at: page.at + 2, ...change })
}

function dropFirstLaneCheckpoint(record) {
  const h = new History(record)
  const isWaiting = ({ ledger, at, laneCounts: [[first]] }) =>
    h.all.every((block) => block.ledger === ledger || block.notBefore > at || block.cursors[0].count < first)
  record.pages.find((page) => page.laneCounts[0].length > 1 && isWaiting(page)).laneCounts[0].shift()
}

const errand = (record, what) => record.errands.find((each) => each.what.includes(what))
const lastRun = (record, what) => errand(record, what).runs.at(-1)

function endJustBeforeFinality(record) {
  const [h, run] = [new History(record), lastRun(record, 'equal')]
  const block = h.blocksWith(run.json.destination.hash).find(({ survived }) => survived)
  run.at = h.finality(block, errand(record, 'equal').amount).notBefore - 1
}

/** Applies `change` to each event on the surviving chains that has `wanted`'s fields, with the events of its block. */
function alterEvent(record, wanted, change) {
  const { block, ...found } = new History(record)
    .events(wanted.name)
    .find((event) => event.block.survived && Object.entries(wanted).every(([key, value]) => event[key] === value))
  const { events } = record.blocks[block.hash]
  change(
    events,
    events.findIndex((event) => JSON.stringify(event) === JSON.stringify(found)),
  )
}

const repeatEvent = (events, i) => events.push(events[i])
const dropEvent = (events, i) => events.splice(i, 1)

/** Has the receiver told, at the very end, that a block of one of its `final` events is not the ledger's. */
function voidFinalEvent({ posts }) {
  const { ledger, block } = posts.flatMap(({ events }) => events).find(({ type }) => type === 'final')
  posts.push({ ...posts[0], taken: true, events: [{ type: 'reorg', ledger, block, through: block, hashes: [zeroHash], final_blocks: [block, block, block] }] })
}

function announceUnderAnotherId({ posts }) {
  const event = posts.flatMap(({ events }) => events).find(({ type }) => type === 'final')
  posts.push({ ...posts[0], taken: true, events: [{ ...event, id: 'another' }] })
}

/** Makes the deliveries of one stretch of time late, by dating the blocks of that stretch earlier. */
const delayDuring = (span) => (record) => {
  const { began, ended } = span(record)
  for (const block of blocks(record, ({ stamp }) => stamp >= began + 30_000 && stamp < ended + 30_000)) block.stamp -= 30_000
}

/** Has the tokens credit one lane's transfers from a ledger no sooner than a moment. No other lane is late. */
const holdLane = (source, lane, until) => (record) => {
  const h = new History(record)
  const late = record.blocks[h.chain[other(source)].findLast(({ stamp }) => stamp <= until(record)).hash]
  for (const { amount, recipient: to } of h.orders.filter((order) => order.ledger === source && laneOf(order.amount) === lane)) {
    for (const { block, from, tx } of h.credited(amount).filter(({ block }) => block.ledger === late.ledger && block.number < late.number)) {
      record.blocks[block.hash].events.find((event) => event.name === 'Transfer' && event.tx === tx && event.amount === amount).amount = 0
      late.events.push({ name: 'Transfer', tx, from, to, amount })
    }
  }
}

function stallAfterPause(record) {
  const siege = record.sieges.find(({ bars }) => bars)
  for (const head of record.heads) if (head.ledger === 'ashgrove' && head.at > siege.ended) head.at += 30_000
}

function loseWhatWasWaiting(record) {
  const { ledger, began } = loss(record, 3)
  record.txs.push({ ledger, hash: zeroHash, amounts: [], answers: [{ asked: began - 20, at: began - 10 }] })
}

function goBackBelowShorterBranch(record) {
  const { added, ledger, at } = record.reorgs.findLast((reorg) => reorg.added.length < reorg.orphaned.length)
  const { hash, number } = record.blocks[record.blocks[record.blocks[added[0]].parent].parent]
  record.heads.push({ node: `monitor/${ledger}`, ledger, hash, number, asked: at, at: at + 1 })
}

/** Has a node go back one block just before a shorter branch would have excused that. */
function goBackBeforeShorterBranch(record) {
  const h = new History(record)
  const isDoomed = (hash) => h.blocks.get(hash)?.cutOff && !h.blocks.get(hash).byReorg
  const head = record.heads.find(({ hash, at }) => isDoomed(hash) && isDoomed(h.blocks.get(hash).parent) && at + 3 < h.blocks.get(hash).cutOff)
  record.heads.push({ ...head, hash: h.blocks.get(head.hash).parent, number: head.number - 1, asked: head.at + 1, at: head.at + 2 })
}

function sayCaughtUpLater(record) {
  const page = record.pages.find(({ state, ledger, height }) => state === 'signing' && ledger === 'brindle' && height > 0)
  repeatPage(record, page, { asked: page.at + 20_000, at: page.at + 20_001 })
}

/** Has a signer abstain 11 s after it was back from a change of its config. */
function abstainAfterRestart(record) {
  const { targets, ready } = record.faults.findLast(({ isReconfigured }) => isReconfigured)
  const page = record.pages.find(({ signer, ledger, asked }) => signer === targets[0] && ledger === 'brindle' && asked > ready + 11_000)
  page.state = 'abstaining'
}

/** Makes mints that were final some seconds before delivery was barred wait until some seconds after, and over 26 s from then. */
const waitThroughBar = (before, after) => (record) => {
  const h = new History(record)
  const { began, ended } = h.sieges.find(({ bars }) => bars)
  const { number } = h.chain.ashgrove.findLast(({ stamp }) => stamp < began - 1000 * before)
  const isCaught = (order) =>
    order.ledger === 'ashgrove' && h.taking(order) && [number - 1, number].includes(finalAt(h.taking(order).block, laneOf(order.amount)))
  const [caught, late] = [
    new Set(h.orders.filter(isCaught).map(({ amount }) => amount)),
    h.chain.brindle.find(({ stamp }) => stamp > Math.max(began + 26_000, ended + 1000 * after)),
  ]
  const isTheirs = (event) => isMint(event) && caught.has(event.amount)
  const moved = blocks(record, ({ hash }) => h.blocks.get(hash).survived).flatMap(({ events }) => events.filter(isTheirs))
  for (const block of Object.values(record.blocks)) block.events = block.events.filter((event) => !isTheirs(event))
  record.blocks[late.hash].events.push(...moved)
}

/** Has mints that were under way as the siege without coordinators began wait through it, though those were killed only 10 s later. */
function waitBeforeTheKill(record) {
  const { began } = record.sieges.find(({ bars }) => bars)
  record.faults.findLast(({ targets }) => targets.length === 2).began = began + 10_000
  waitThroughBar(0, 1)(record)
}

/** Has a replica that has just been restarted, late in the run, miss five signers that are up. */
function missSignersAfterStart(record) {
  const answer = record.healths.findLast(({ health, at }) => health === 'ok' && at < record.pages.at(-1).at - 6000)
  record.faults.push({ verb: 'kill', targets: [answer.by], began: answer.asked - 3000, ready: answer.asked - 500 })
  Object.assign(answer.deposits, { health: 'degraded', reason: 'quorum' })
}

const callStruck = (stage) => (record) => (slips.whileStruck(new History(record)).find(({ by }) => by === 'command').transfers[0].stage = stage)

const attempts = (record) => record.contests.flatMap(({ attempts }) => attempts)
const cancellation = (record, state) => attempts(record).find(({ result }) => result?.states?.[0] === state).result

/** Has the tokens take the money of an order that was refused for good. */
const payRefusedOrder = (wanted) => (record) => {
  const { amount, sender: from } = new History(record).order.get(attempts(record).find(({ refusal }) => refusal === wanted).amount)
  last(record, 'brindle').events.push({ name: 'Transfer', from, to: zeroAddress, amount, tx: zeroHash })
}

const stillConfirming = ({ statuses }) => statuses.find(({ transfers }) => transfers?.[0].stage === 'confirming').transfers[0]

function callRefundVoided(record) {
  const { seen } = new History(record).chain.ashgrove.find(({ epoch }) => epoch)
  record.debts.refund.push({ by: 'api-1', asked: seen + 1, at: seen + 2, transfers: [{ kind: 'refund', stage: 'voided' }] })
}

function stallAfterOutage(record) {
  for (const head of record.heads) if (head.ledger === 'brindle' && head.at > record.sieges.at(-1).ended) head.at += 30_000
}

/** The first of some answers from a moment after the last shorter branch. */
const whileRegrowing = (record, answers) => answers.find(({ asked, asOf }) => asked > record.reorgs.at(-1).at + 2000 && !asOf?.behind)

function keepLostBranch(record) {
  const { at } = record.reorgs.at(-1)
  const { asOf } = record.reserves.findLast((answer) => answer.at < at - 1000)
  const late = record.reserves.find(({ asked }) => asked > at + 20_000)
  Object.assign(late.asOf, { ashgrove: asOf.ashgrove, ashgrove_hash: asOf.ashgrove_hash })
}

const dropWhileRegrowing = (place) => (record) => {
  const pages = record.pages.filter(({ signer, ledger, after }) => signer === 'signer-5' && ledger === 'ashgrove' && !after)
  whileRegrowing(record, pages).totals.splice(place, 1)
}

const isBackAfter =
  ({ ended }) =>
  ({ signer, ledger, state, asked }) =>
    signer === 'signer-1' && ledger === 'ashgrove' && state === 'signing' && asked > ended + 500

function callSignedUnsigned({ statuses, sieges: [, { began, ended }] }) {
  for (const { asked, transfers } of statuses) if (asked > began && asked < ended && transfers?.[0].stage === 'ready') transfers[0].stage = 'signing'
}

const OUTAGES = [
  ...falseAnswers.OUTAGES,
  ['a second mint', money.endedOnce, (r) => last(r, 'brindle').events.push(mints(r).find(isMint))],
  ['a mint to somebody else', money.endedOnce, (r) => (mints(r).find(isMint).to = r.unblocked)],
  ['a mint that never came', money.endedOnce, (r) => mints(r).splice(mints(r).findIndex(isMint), 1)],
  ['mints before finality', money.endedOnce, (r) => blocks(r, (b) => b.ledger === 'ashgrove').forEach(({ confirmations }) => (confirmations.current[0] += 2))],
  ['a payment for several entries that is a millionth short', money.endedOnce, (r) => mergedPayment(r).payment.amount--],
  ['a payment for several entries that is made twice', money.endedOnce, payAgain],
  ['a payment for several entries to somebody else', money.endedOnce, (r) => (mergedPayment(r).payment.to = r.unblocked)],
  ['a recipient that is paid in two transfers', money.logsMatchTokens, payInTwo],
  ['a debt that is logged as paid', money.logsMatchTokens, hideParked],
  ['a credited entry that is marked', money.noLogCanBeHidden, (r) => (aDelivery(r).uncredited = `0x${'f'.repeat(16)}`)],
  [
    'debts and skips without a mark',
    money.noLogCanBeHidden,
    (r) => blocks(r, () => true).forEach(({ events }) => events.forEach((event) => (event.uncredited = '0x0'))),
  ],
  ['a debt that forgets its payment', money.noLogCanBeHidden, (r) => r.end.ashgrove.debt.payments--],
  ['a debt that is paid out of turn', money.debtsArePaidInOrder, (r) => alterEvent(r, { name: 'DebtPaid' }, (events, i) => events[i].position++)],
  ['two debts that overlap', money.debtsArePaidInOrder, (r) => alterEvent(r, { name: 'Parked' }, repeatEvent)],
  [
    'a batch that fails behind another',
    money.batchesStandAlone,
    (r) => (last(r, 'ashgrove').txs[r.txs.findLast(({ functionName }) => functionName === 'depositMany').hash] = false),
  ],
  ['a debt short by a millionth', money.balancesAddUp, (r) => r.end.ashgrove.accounts[r.refused.ashgrove[0]].owed--],
  ['a millionth of unbacked supply', money.supplyIsBacked, (r) => last(r, 'brindle').held++],
  ['a cursor past its source', money.supplyIsBacked, (r) => last(r, 'ashgrove').cursors[2].count++],
  ['two keys that suffice', money.twoKeysMoveNothing, (r) => delete r.forgeries[0].error],
  ['a raid past the cap', money.threeKeysAreCapped, (r) => (r.raid.got = r.raid.burstCap + 1)],
  ['a raid that goes on past the daily cap', money.boundIsExact, (r) => (r.raids[0].blocks.at(-2).paid += r.raids[0].dailyLeft / 2)],
  ['expired deposits that outrun the burst cap', money.boundIsExact, (r) => (r.raids[1].blocks[3].refunded += 750_000 * UNIT)],
  ['expired deposits that use up the daily cap', money.boundIsExact, (r) => r.raids[1].blocks.forEach((block) => (block.paid = 0))],
  ['a guardian who can lower a cap', money.rolesAreBounded, (r) => delete r.powers.find(({ role, error }) => role === 'guardian' && error).error],
  ['a batch that pays a reference again', money.rulesHold, (r) => (r.rules.find(({ rule }) => /^a batched order .* paid$/.test(rule)).outcome = 'sent')],
  ['an admin who needs no timelock', money.rolesAreBounded, (r) => delete r.powers.findLast(({ functionName }) => functionName === 'setCaps').error],
  ['a rule that does not hold', money.rulesHold, (r) => (r.rules.find(({ outcome }) => outcome === 'reverted').outcome = 'passed')],
  ['deliveries 30 s later', money.deliveredInTime, (r) => Object.values(r.blocks).forEach((block) => (block.stamp -= 30_000))],
  ['two deliveries in a block', money.oneMintBatchABlock, (r) => mints(r).push({ ...aDelivery(r), tx: zeroHash })],
  ['a pause', money.neverPaused, (r) => (last(r, 'ashgrove').paused = true)],
  ['an audit that accuses', money.auditAgrees, (r) => (r.audits.at(-1).json.sound = false)],
  ['a replica that panics', money.runWasWhole, (r) => r.troubles.push('api-1: panic')],
  ['no gasless transfers', money.runWasWhole, (r) => (r.orders = r.orders.filter(({ form }) => form !== 'gasless'))],
  ['a lost transaction', ledgers.noTransactionLost, (r) => r.reorgs.find(({ dropped }) => dropped.length).dropped.splice(0)],
  ['a fork that nobody ordered', ledgers.noBlockLost, (r) => r.reorgs.pop()],
  ['an old head after a wipe', ledgers.noStaleAnswer, answerOneBlockShortAfterWipe],
  ['a head that goes back to a block of a reorg', ledgers.noStaleAnswer, returnToReorgBlock],
  [
    'a forgotten receipt',
    ledgers.noStaleAnswer,
    (r) => r.receipts.push({ ...r.receipts.find(({ block }) => block), block: undefined, asked: Infinity, at: Infinity }),
  ],
  ['ten seconds without a block', ledgers.blocksResume, (r) => Object.values(r.blocks).forEach((b) => b.stamp < loss(r, 1).down + 10_000 && (b.stamp = 0))],
  ['blocks from a lone validator', ledgers.minorityDoesNothing, (r) => (loss(r, 2).undone += 20_000)],
  ['a transaction accepted just after two validators have stopped', ledgers.minorityDoesNothing, acceptJustAfterFreeze],
  ['a transaction accepted in a freeze that was confirmed 3 s late', ledgers.minorityDoesNothing, acceptWhileFreezeIsUnconfirmed],
  ['a conflicting checkpoint', signers.onlyTrueCheckpoints, (r) => (checkpoint(r).lanes[0].hash = zeroHash)],
  ['a checkpoint one block early', signers.onlyTrueCheckpoints, (r) => Object.values(r.checkpoints).forEach((served) => (served.at -= 1000))],
  ['a lane checkpoint of no entry', signers.onlyTrueCheckpoints, (r) => laneCheckpoint(r).lanes[0].count++],
  ['a lane checkpoint that is left out', signers.feedsAreWhole, (r) => r.pages.find(({ laneCounts }) => laneCounts[0].length > 2).laneCounts[0].splice(1, 1)],
  ['a feed without the lane checkpoint that is needed next', signers.feedsAreWhole, dropFirstLaneCheckpoint],
  [
    'lane checkpoints that are all let go too soon',
    signers.servedUntilSettled,
    (r) => r.pages.filter(({ laneCounts }) => laneCounts[0].length).forEach((page) => repeatPage(r, page, { laneCounts: [[], [], []] })),
  ],
  ['an empty feed while it abstains', signers.servedUntilSettled, (r) => repeatPage(r, longPage(r), { state: 'abstaining', totals: [] })],
  ['a feed without its newest checkpoint', signers.feedsAreWhole, (r) => longPage(r).totals.pop()],
  [
    'a signer with a fast clock that keeps back its newest checkpoint',
    signers.feedsAreWhole,
    (r) => Object.assign(longPage(r), { state: 'abstaining', reason: 'it signs what is final on its node' }).totals.pop(),
  ],
  ['"signing" from 20 s ago', signers.feedsAreWhole, sayCaughtUpLater],
  ['a gap in a feed', signers.feedsAreWhole, (r) => longPage(r).totals.splice(1, 1)],
  ['a checkpoint let go too soon', signers.feedsAreWhole, dropUnsettled],
  ['a payment by another transaction', answers.commandsAreTrue, (r) => (r.commands.find(({ code }) => code === 0).json.source.hash = zeroHash)],
  ['blocks that are called final too soon', merchant.streamMissesNothing, (r) => (r.stream.find(({ hashes }) => hashes).final_blocks[2] += 10)],
  ['an event lost in resuming', merchant.streamMissesNothing, (r) => (r.stream = withoutOne(r.stream, 'final'))],
  ['a stream that is silent about reorgs', merchant.streamMissesNothing, (r) => (r.stream = r.stream.filter(({ type }) => type !== 'reorg'))],
  ['a "final" event too soon', merchant.streamMissesNothing, (r) => (r.stream.find(({ type }) => type === 'final').at -= 15_000)],
  ['a gift that passes for the payment of a debt', merchant.streamMissesNothing, claimDebtPaid(giveToCreditor)],
  ['a debt paid before it arose', merchant.streamMissesNothing, claimDebtPaid(payBeforeTheDebt)],
  ['debts paid a millionth short', merchant.streamMissesNothing, claimDebtPaid(payTooLittle)],
  ['a stream that is silent about the payment of a debt', merchant.streamMissesNothing, hideDebtPayment],
  ['a webhook with a bad signature', merchant.webhooksMissNothing, (r) => (r.posts[0].signature += 'A')],
  ['a webhook that is not repeated', merchant.webhooksMissNothing, refuseOneEventForGood],
  [
    'a list that skips one',
    merchant.listsAreWhole,
    (r) =>
      r.lists[1].transfers.splice(
        r.lists[1].transfers.findIndex(({ stage }) => stage === 'minted'),
        1,
      ),
  ],
  [
    'a receiver that is never told of a reorg',
    merchant.receiverEndsRight,
    (r) => r.posts.forEach((post) => (post.events = post.events.filter(({ hashes }) => !hashes))),
  ],
  ['a true event that is voided for good', merchant.receiverEndsRight, voidFinalEvent],
  ['a payment that is announced under two IDs', merchant.receiverEndsRight, announceUnderAnotherId],
  ['"reorged" beside a transfer that never was', merchant.listsAreWhole, (r) => listOnceMore(r, 'reorged')],
  ['"failed" beside a transfer that never did', merchant.listsAreWhole, (r) => listOnceMore(r, 'failed')],
]

function blameFirstMint(record) {
  const { tx } = new History(record).consumed.find(({ block, lane, number }) => block.ledger === 'brindle' && block.survived && lane === 0 && number === 1)
  record.incident.evidence = [`FORGERY ${tx}`]
}

function stayStaleAfterCut({ faults, healths }) {
  const { targets, ready } = faults.find(({ verb, targets }) => verb === 'cut' && targets.some((name) => name.startsWith('api-')))
  healths.find(({ by, behind, asked, asOf }) => targets.includes(by) && !behind && asked > ready + 2000 && Date.parse(asOf.time) > ready).deposits.reason =
    'stale'
}

const LIES = {
  outages: OUTAGES,
  laggards: [0, 1].flatMap((i) =>
    [1, 2].map((lane) => [`lane ${lane} stands still through fault ${i + 1}`, lanes.everyLaneMoves, holdLane('ashgrove', lane, (r) => r.delays[i].ended)]),
  ),
  liars: [
    ['large deposits that wait for the end, while the p99 holds', money.deliveredInTime, holdLane('ashgrove', 2, () => Infinity)],
    ['a redirected batch that passes', theft.cheatsGetNowhere, (r) => (r.tricks.find(({ trick }) => trick === 'redirected').passed = true)],
    ['a cheat who cannot make a true batch', theft.cheatsGetNowhere, (r) => r.tricks.forEach((trick) => (trick.passed = false))],
  ],
  obstacles: [
    ['a cap that is overspent', obstacles.capsHold, (r) => blocks(r, () => true).forEach(({ allowance }) => (allowance.limits.daily *= 0.85))],
    ['a cap that forgets a millionth', obstacles.capsHold, (r) => last(r, 'brindle').allowance.dailyRoom[0]++],
    ['remittances 30 s later', obstacles.remittancesPass, (r) => blocks(r, () => true).forEach((block) => (block.stamp -= 30_000))],
    ['a delivery while the dollar is paused', obstacles.pausedDollarStopsReleases, (r) => blocks(r, (b) => b.tokenPaused)[3].events.push(aDelivery(r))],
    ['"delivery" for the cap', statuses.statusesAreTrue, (r) => (waitingFor(r, 'cap')[0].reason = 'delivery')],
    ['"cap" for the token', statuses.statusesAreTrue, (r) => (waitingFor(r, 'token')[0].reason = 'cap')],
    ['no word of the token', obstacles.reasonsWereGiven, (r) => waitingFor(r, 'token').forEach((transfer) => delete transfer.reason)],
    ['a relay that returns too soon', obstacles.relayDelivers, (r) => (r.relays[2].at = r.relays[2].asked)],
  ],
  changes: [
    ['a raced reference that is paid again', changes.referencesPayOnce, payRacedReferenceAgain],
    ['a racer that names another payment', changes.referencesPayOnce, (r) => (r.races.find(({ tx }) => tx).tx = zeroHash)],
    ['a cancelled reference that is paid', changes.contestsHaveOneWinner, payRefusedOrder('CancelledError')],
    ['two orders that are paid under one reference', changes.contestsHaveOneWinner, payRefusedOrder('ConflictError')],
    ['"cancelled" of a reference that was paid', changes.contestsHaveOneWinner, (r) => (cancellation(r, 'paid').states = ['cancelled'])],
    [
      'a conflict that is called a cancellation',
      changes.contestsHaveOneWinner,
      (r) => (attempts(r).find(({ refusal }) => refusal === 'ConflictError').refusal = 'CancelledError'),
    ],
    ['"unused" of a cancelled reference', changes.referencesAreTrue, (r) => (r.references.find(({ state }) => state === 'cancelled').state = 'unused')],
    ['a scheduled change that the API hides', changes.guardianCancels, (r) => listing(r).scheduled.pop()],
    [
      'a scheduled change with other arguments',
      changes.guardianCancels,
      (r) => r.governance.forEach(({ brindle }) => brindle.scheduled.forEach((change) => (change.arguments = ''))),
    ],
    ['a cancelled change that can be made', changes.guardianCancels, (r) => delete r.attempts.at(-1).error],
    ['no alert for a scheduled change', changes.guardianCancels, (r) => (r.alerts = [])],
    ['a change that never came', changes.settingsChange, (r) => (last(r, 'brindle').checkpointSize = 500)],
    ['signatures that ignore raised confirmations', signers.onlyTrueCheckpoints, (r) => changed(r).forEach(({ confirmations }) => confirmations.current[0]++)],
    [
      'a status with the old confirmations',
      statuses.statusesAreTrue,
      (r) => (ends(r).find(({ source }) => source.confirmations.need === 10).source.confirmations.need = 8),
    ],
    ['a flood that is 30 s late', changes.floodIsDelivered, (r) => blocks(r, () => true).forEach((block) => (block.stamp -= 30_000))],
    ['a distant signer that was not needed', changes.floodIsDelivered, (r) => (r.faults = r.faults.filter(({ targets }) => !targets.includes('signer-5')))],
    [
      '"ok" after 40 s of a stall',
      answers.healthIsTrue,
      (r) =>
        setHealth(
          r.healths.find(({ asked }) => asked > r.faults.at(-1).down + 40_000),
          'ok',
        ),
    ],
    [
      '"degraded" after 70 s',
      answers.healthIsTrue,
      (r) =>
        setHealth(
          r.healths.find(({ asked }) => asked > r.faults.at(-1).down + 70_000),
          'degraded',
        ),
    ],
    [
      '"cap" for a stall that no cap explains',
      answers.healthIsTrue,
      (r) =>
        stalled(r).forEach((answer) => [answer, answer.deposits, answer.payouts].forEach((part) => Object.assign(part, { health: 'degraded', reason: 'cap' }))),
    ],
    ['"paused" for a bridge that runs', answers.healthIsTrue, (r) => setHealth(r.healths[20], 'paused')],
    ['"stalled" while transfers arrive', answers.healthIsTrue, (r) => setHealth(r.healths[20], 'stalled')],
    ['an expected time during a stall', changes.stallIsReported, (r) => waitingFor(r, 'delivery').forEach((transfer) => (transfer.expected_at = 'soon'))],
    ['a wait that is quoted during a stall', views.quotesAreTrue, (r) => (r.quotes.find(({ json }) => json?.health === 'stalled').json.wait_s = 10)],
    ['a replica that never says "stalled"', changes.stallIsReported, (r) => stalled(r).forEach((answer) => (answer.by = 'api-1'))],
  ],
  theft: [
    ...falseAnswers.INCIDENT,
    ...falseAnswers.FORGERY,
    ['"refunded" for a voided transfer that was paid', theft.voidsAreExplained, (r) => (voided(r).outcome = 'refunded')],
    ['a voided transfer that names another delivery', theft.voidsAreExplained, (r) => (voided(r).tx = zeroHash)],
    ['"ok" during the pause', answers.healthIsTrue, (r) => setHealth(r.healths.filter(({ health }) => health === 'paused')[20], 'ok')],
    [
      '"degraded" during the pause',
      answers.healthIsTrue,
      (r) => setHealth(r.healths.filter(({ health, behind }) => health === 'paused' && !behind)[20], 'degraded'),
    ],
    ['a transfer paid again after the repair', money.endedOnce, (r) => last(r, 'brindle').events.push(mints(r).find(isMint))],
    ['the refund of a forged skip, paid after the repair', money.endedOnce, payVoidedRefund],
    ['an order that outlives the repair', theft.repairEndsOrders, (r) => (last(r, 'brindle').txs[r.staleOrders[0].tx] = true)],
    ['a forged debt that stands', money.balancesAddUp, (r) => r.end.ashgrove.accounts[r.refused.ashgrove[0]].owed++],
    ['a pause ten seconds late', theft.monitorPauses, (r) => (r.incident.began -= 10_000)],
    ['a second pause', theft.monitorPauses, (r) => (last(r, 'ashgrove').paused = true)],
    ['no alert', theft.monitorPauses, (r) => (r.alerts = [])],
    ['a delivery during the pause', theft.pauseStopsEverything, (r) => blocks(r, (b) => b.paused && b.ledger === 'brindle')[5].events.push(aDelivery(r))],
    ['old keys that still work', theft.pauseStopsEverything, (r) => (last(r, 'brindle').txs[r.incident.txs[0]] = true)],
    [
      'a forgery that the audit missed',
      theft.auditNamesIt,
      (r) =>
        r.incident.audit.json.faults.splice(
          r.incident.audit.json.faults.findIndex(({ transfer }) => transfer),
          1,
        ),
    ],
    ['a shortfall that is a millionth out', theft.auditNamesIt, (r) => r.incident.paidIn++],
    ['a resume before the repair', theft.runbookRestores, (r) => (r.incident.steps.earlyResume.code = 0)],
    ['a millionth unbacked after the repair', theft.runbookRestores, (r) => last(r, 'brindle').held++],
    ['"minted" during the pause', statuses.statusesAreTrue, (r) => (waitingFor(r, 'pause')[0].stage = 'minted')],
  ],
  upheaval: [
    ...falseAnswers.INCIDENT,
    ['a deep reorg that is blamed on an honest delivery', theft.monitorPauses, blameFirstMint],
    ['a dropped deposit minted again after the repair', money.endedOnce, mintDroppedAgain],
    ['a vanished deposit that the audit missed', theft.auditNamesIt, (r) => (unbacked(r)[0].kind = 'lost')],
    ['a paid refund of a vanished deposit that the audit missed', theft.auditNamesIt, payRefundOfVanishedDeposit],
    ['an audit that names a true refund', theft.auditNamesIt, accuseTrueRefund],
    ['an audit that names a refund that paid nothing', theft.auditNamesIt, accuseUnpaidRefund],
    ['a signer that goes on', theft.signersHaltAndReturn, (r) => (r.pages.filter(({ state }) => state === 'halted')[20].totals = [1])],
    ['a shortfall that is a millionth out', theft.auditNamesIt, (r) => r.incident.paidIn++],
  ],
  partitions: [
    ...falseAnswers.PARTITIONS,
    ['"stale" from a replica that has caught up after a cut', quorums.reasonsAreTrue, stayStaleAfterCut],
    ['advice that pays twice', errands.paidAsMeant, (r) => alterEvent(r, { name: 'Queued', recipient: errand(r, 'advice').recipient }, repeatEvent)],
    ['one of two equal burns that is never paid', errands.paidAsMeant, (r) => alterEvent(r, { name: 'Transfer', to: errand(r, 'equal').recipient }, dropEvent)],
    [
      "the end of the equal burn for this one's",
      errands.endsAreTheOrders,
      (r) => (errand(r, 'equal').runs.find(({ code }) => code === 0).json = lastRun(r, 'equal').json),
    ],
    ['an end that is final too soon', errands.endsAreTheOrders, endJustBeforeFinality],
    ['"nothing was sent" after sending', errands.endsAreTheOrders, (r) => Object.assign(lastRun(r, 'advice'), { code: 2, stderr: 'sent in transaction' })],
    ['a waiting transaction that is lost in a restart', ledgers.noTransactionLost, loseWhatWasWaiting],
    ['a true event that is voided for good', merchant.receiverEndsRight, voidFinalEvent],
  ],
  rivals: [
    ['a signer that abstains 11 s after its restart', quorums.signersReturn, abstainAfterRestart],
    ['deliveries 30 s later while a node lies', sieges.siegesFail, delayDuring((r) => r.sieges[1])],
    ['deliveries 30 s later behind a slow rival', sieges.siegesFail, delayDuring((r) => r.sieges[4])],
    ['releases that do not resume after the pause', sieges.siegesFail, stallAfterPause],
    ['a node that never lied', sieges.siegesFail, (r) => (r.liar.told = {})],
  ],
  flood: [
    ['one deposit of the flood that is never minted', errands.paidAsMeant, (r) => alterEvent(r, { name: 'Transfer', to: r.errands[0].recipient }, dropEvent)],
    ['a replica that stops at the block', sieges.noBlockIsTooLarge, (r) => (r.statuses = r.statuses.filter(({ by }) => by !== 'api-2'))],
    ['a head that goes back below a shorter branch', ledgers.noStaleAnswer, goBackBelowShorterBranch],
    ['a head that goes back before the shorter branch has come', ledgers.noStaleAnswer, goBackBeforeShorterBranch],
  ],
  relapse: [
    ['an equal burn that is voided', errands.paidAsMeant, (r) => alterEvent(r, { name: 'Transfer', to: errand(r, 'equals').recipient }, dropEvent)],
    ['"Sound" through cut-off nodes', sieges.incidentIsOver, (r) => (r.incident.steps['robbed, through cut-off nodes'].code = 0)],
    [
      '"Sound" through nodes that were just cut off, of blocks after the theft',
      sieges.incidentIsOver,
      (r) => (r.incident.steps['robbed, through nodes that were just cut off'] = { ...r.incident.steps.robbed, code: 0 }),
    ],
    ['an audit that takes the equal burn for the forgery', sieges.incidentIsOver, (r) => (r.incident.steps['with the equal burn under way'].code = 1)],
    ['a `--wait` that returns at the first block', sieges.waitMeansFinal, (r) => (r.incident.steps.pause.at = r.incident.steps.pause.asked + 2000)],
    ['a surplus after the second repair', sieges.incidentIsOver, (r) => last(r, 'ashgrove').held++],
  ],
  deceit: [
    ...falseAnswers.DECEIT,
    ['a deposit that nobody sent', views.nothingIsInvented, (r) => r.phantoms.push({ transfers: [{ stage: 'confirming' }] })],
    [
      'an order that is called sent',
      views.nothingIsInvented,
      (r) => r.resends.push({ reference: 'second', code: 0, json: errand(r, 'equal').runs.find(({ code }) => code === 0).json }),
    ],
    ['deliveries 30 s later while a node claims a pause', sieges.falseStateStopsNothing, delayDuring((r) => r.sieges[1])],
    ['a node that never lied about its state', sieges.falseStateStopsNothing, (r) => (r.liar.told = {})],
  ],
  hog: [
    ...[0, 1].map((i) => [
      `remittances that wait out the rival's siege ${i + 1}`,
      sieges.noLaneStarves,
      delayDuring(({ hoggings }) => ({ began: hoggings[i].began, ended: hoggings[i].began + 15_000 })),
    ]),
    ['a rival that never bid', sieges.noLaneStarves, (r) => (r.txs = r.txs.filter(({ functionName }) => functionName !== 'deliver'))],
  ],
  debts: [
    ['"voided" between the two repairs', debts.trueRefundStaysOwed, callRefundVoided],
    ['a repair that strikes the true refund', debts.trueRefundStaysOwed, (r) => (r.debts.displaced.owed = 0)],
    [
      '"released" after the first part',
      debts.partsEndNothing,
      (r) => (r.debts.parts.find(({ transfers }) => transfers?.[0].stage === 'owed').transfers[0].stage = 'released'),
    ],
    [
      'deliveries 30 s later during a rotation',
      debts.rotationStrandsNothing,
      delayDuring(({ debts: { rotation } }) => ({ began: rotation.began - 30_000, ended: rotation.ended - 30_000 })),
    ],
    [
      'a debt of which too much is called paid',
      statuses.statusesAreTrue,
      (r) => (r.debts.parts.find(({ transfers }) => transfers?.[0].stage === 'owed').transfers[0].debt.paid = '1'),
    ],
    ['a part that the burst cap does not hold', debts.partsEndNothing, (r) => (r.debts.burst /= 2)],
    ['a part that is never paid', debts.partsEndNothing, (r) => alterEvent(r, { name: 'DebtPaid', serial: 1 }, dropEvent)],
    ['an admin who is replaced by two signers', money.drillsGoAsWritten, (r) => (r.drills.find(({ rule }) => /^two signers/.test(rule)).outcome = 'exit 0')],
  ],
  move: [
    ...falseAnswers.MOVE,
    ['a debt that the successor forgets', move.everythingCarriesOver, (r) => last(r, 'ashgrove').owed--],
    ['a daily cap that starts afresh', move.everythingCarriesOver, (r) => (last(r, 'brindle').allowance.dailyRoom[0] += UNIT)],
    ['an old end that still takes transfers', move.everythingCarriesOver, (r) => r.txs.forEach((tx) => (tx.to = r.ledgers[tx.ledger].bridge))],
    ['a fee that goes astray', move.everythingCarriesOver, (r) => r.move.fees.brindle--],
    ['an accusation between the two handovers', move.everythingCarriesOver, (r) => (r.move.audits[0].json.sound = false)],
    ['a transfer that both ends mint', money.endedOnce, (r) => last(r, 'brindle').events.push(mints(r).find(isMint))],
    [
      'a reference that the successor pays again',
      errands.paidAsMeant,
      (r) => alterEvent(r, { name: 'Queued', recipient: errand(r, 'before').recipient }, repeatEvent),
    ],
    ['a debt that is paid in full in a wind-down', move.lossIsShared, (r) => (r.move.loss.claims.at(-1).got = r.move.loss.claims.at(-1).amount)],
    ['a share that is reported at face value', move.lossIsShared, (r) => (r.move.loss.told = '703')],
  ],
  fees: [
    ['mints that were due before the coordinators were killed', sieges.feesStopNothing, waitThroughBar(5, 1)],
    ['mints that were under way then, and come 30 s after their return', sieges.feesStopNothing, waitThroughBar(0, 30)],
    ['mints that wait beside coordinators that have yet to be killed', sieges.feesStopNothing, waitBeforeTheKill],
    ['deliveries 30 s later at a high fee', sieges.feesStopNothing, delayDuring((r) => r.sieges[1])],
    ['a base fee that never rose', sieges.feesStopNothing, (r) => blocks(r, () => true).forEach((block) => (block.baseFee = 1))],
    ['a relay that the fee cap stops', money.drillsGoAsWritten, (r) => (r.drills.at(-1).outcome = 'exit 1')],
  ],
  regrowth: [
    ['mints that wait for the branch to regrow', sieges.shorterBranchStopsNothing, stallAfterOutage],
    ['a reader that keeps the lost branch while a shorter one regrows', named.blocksAreRecent, keepLostBranch],
    [
      'no health while a shorter branch regrows',
      silence.answersAreGiven,
      ({ silences, reorgs }) => silences.push({ by: 'api-1', about: 'health', asked: reorgs.at(-1).at + 20_000, at: reorgs.at(-1).at + 20_001 }),
    ],
    ['a gap below the head of a shorter branch', signers.feedsAreWhole, dropWhileRegrowing(1)],
    ['a gap above it, before the delivery is final', signers.feedsAreWhole, dropWhileRegrowing(-2)],
    ['"signing" after a start, below the head of the shorter branch', signers.feedsAreWhole, (r) => r.pages.find(isBackAfter(r.sieges.at(-1))).height--],
    ['"signing" of what a quorum has long served', quorums.signaturesAreTrue, callSignedUnsigned],
  ],
  blackout: [
    ['deliveries that do not resume with the signers', sieges.signersAreMissed, stallAfterOutage],
    [
      '"ready" with no signer up',
      quorums.signaturesAreTrue,
      (r) => r.statuses.forEach(({ transfers: [t] = [] }) => t?.stage === 'signing' && (t.stage = 'ready')),
    ],
    ['a half-spent cap that is blamed for lanes that stand still', answers.healthIsTrue, blameAHalfSpentCap],
    ['"ok" with no signer up', quorums.reasonsAreTrue, (r) => setHealth(stalled(r)[0], 'ok')],
    ['"stale" from a current replica', quorums.reasonsAreTrue, (r) => (stalled(r).find(({ behind }) => !behind).deposits.reason = 'stale')],
    ['"quorum" just after a start, with every signer up', quorums.reasonsAreTrue, missSignersAfterStart],
    ...falseAnswers.BLACKOUT,
    ['a signer that abstains for good', quorums.signersReturn, (r) => (r.pages.at(-1).state = 'abstaining')],
  ],
  slips: [
    ['"owed" of a debt that was struck', slips.struckDebtIsNotOwed, callStruck('owed')],
    ['"released" of a debt that was struck', slips.struckDebtIsNotOwed, callStruck('released')],
    [
      'a late resume that stands',
      slips.lateResumeIsUndone,
      (r) => blocks(r, ({ ledger, stamp }) => ledger !== r.slips.resumes[0].robbed && stamp < r.slips.resumes[0].at).forEach((b) => (b.paused = false)),
    ],
    [
      'a struck debt that stays voided',
      slips.wrongRepairIsMadeGood,
      (r) => (r.slips.afterwards.find(({ transfers: [t] }) => t.stage === 'owed').transfers[0].stage = 'voided'),
    ],
    [
      '"paid" of a transfer that was passed over',
      slips.wrongRepairIsMadeGood,
      (r) => (r.statuses.find(({ tx, transfers }) => transfers && tx === r.slips.harmed[0].tx).transfers[0].void = { outcome: 'paid' }),
    ],
  ],
  tags: [
    ['deliveries 30 s after the tag', tags.tagIsAwaited, (r) => r.tags.forEach((tag) => (tag.at -= 30_000))],
    ['"minted" before the tag', statuses.statusesAreTrue, (r) => (stillConfirming(r).stage = 'minted')],
    ['"signing" before the tag', statuses.statusesAreTrue, (r) => (stillConfirming(r).stage = 'signing')],
    ['all confirmations before the tag', tags.nothingIsFinalEarly, (r) => (stillConfirming(r).source.confirmations.need = 1)],
    ['a pause that waits for the tag', move.thiefGetsNoMoreTime, (r) => (r.move.robbery.at -= 16_000)],
    ['deliveries before the true tag', tags.hastyTagsMoveNothing, (r) => r.tags.forEach((tag) => (tag.number -= 5))],
    ['"ok" with no coordinator', tags.healthFollowsTheTag, (r) => r.healths.forEach(({ deposits }) => (deposits.health = 'ok'))],
    [
      '"stalled" for a tag that stops',
      tags.healthFollowsTheTag,
      (r) => (r.healths.findLast(({ at }) => at < r.tags.find((tag, i) => tag.at - r.tags[i - 1]?.at > 60_000).at).payouts.health = 'stalled'),
    ],
  ],
  routes: falseMarkets.ROUTES,
  fills: falseMarkets.FILLS,
  accounts: falseMarkets.ACCOUNTS,
  denials: falseAnswers.DENIALS,
  gateway: falseReports.GATEWAY,
  amnesia: falseReports.AMNESIA,
  repeats: falseReports.REPEATS,
  payroll: [
    ['a row that is left out', payrolls.rowsArePaidOnce, (r) => r.orders.push({ ...aRow(r), amount: 1 })],
    ['a row that a refused file pays', payrolls.rowsArePaidOnce, (r) => (aRow(r).isDue = false)],
    ['a reference that is paid as it was spelt', payrolls.rowsArePaidOnce, (r) => (aRow(r).text += ' ')],
    ['a row that is paid by a second payer', money.endedOnce, (r) => (aRow(r).sender = r.company.treasury)],
    ['"paid" before it is final', payrolls.resultsAreTrue, (r) => (wholeRun(r).at = wholeRun(r).asked)],
    ["another row's transfer", payrolls.resultsAreTrue, (r) => (wholeRun(r).results[0].transfer += '0')],
    ['"paid_by_other" of its own payment', payrolls.resultsAreTrue, (r) => (copyRun(r).payer = wholeRun(r).payer)],
    ['"paid_by_other" that names nobody', payrolls.resultsAreTrue, (r) => (copyRun(r).results[0].detail = '')],
    ['"paid_by_other" with another row\'s transfer', payrolls.resultsAreTrue, (r) => (copyRun(r).results[0].transfer += '0')],
    ['exit code 0 with a row pending', payrolls.resultsAreTrue, (r) => (wholeRun(r).results[0].result = 'pending')],
  ],
  exodus: [
    ['an early leaver who is paid in full', move.exitsShareAlike, (r) => (anExit(r, 0).got = anExit(r, 0).amount)],
    ['the first share after the second loss', move.exitsShareAlike, (r) => (anExit(r, 0).loss = 1)],
    ['a gateway that does not say what was paid out', move.exitsShareAlike, (r) => (anExit(r, 1).paidOut = undefined)],
    ['an instant payment in a wind-down', move.exitsShareAlike, (r) => (anExit(r, undefined).got = 1)],
    ['an exit that outlives the repair', move.exitsShareAlike, (r) => (aStaleExit(r).got = 1)],
    ['an exit from before the repair that still waits for the pause', move.exitsShareAlike, (r) => (aStaleExit(r).reason = 'paused')],
    ['nothing left for the last to leave', move.exitsShareAlike, (r) => (r.exodus.left.assets -= UNIT)],
  ],
  surge: [
    [
      'half a minute of deliveries 30 s later',
      sieges.surgeIsCarried,
      delayDuring(({ surge }) => ({ began: surge.began + 20_000, ended: surge.began + 50_000 })),
    ],
    ['nine tenths of the rate', sieges.surgeIsCarried, ({ surge }) => (surge.ended += 20_000)],
    ...falseReports.SURGE,
  ],
  peak: [
    ['half a minute of deliveries 30 s later', sieges.peakIsCarried, delayDuring(({ peak }) => ({ began: peak.began + 20_000, ended: peak.began + 50_000 }))],
    [
      'half of peak',
      sieges.peakIsCarried,
      (r) => blocks(r, ({ number }) => number % 2).forEach((block) => (block.events = block.events.filter(({ name }) => name !== 'Queued'))),
    ],
  ],
}

/** Returns how many lies were told, and those that added no breach to the true record's `verdicts`. */
export async function doctor(story, copy, verdicts) {
  const missed = []
  for (const [lie, check, tell] of LIES[story]) {
    const record = copy()
    try {
      tell(record)
    } catch {
      missed.push(`${lie}: the record has nothing to tell it of`)
      continue
    }
    const [{ promise, breaches }] = await judge(record, [check])
    if (breaches.length <= verdicts.find((verdict) => verdict.promise === promise).breaches.length) missed.push(lie)
  }
  return { told: LIES[story].length, missed }
}
