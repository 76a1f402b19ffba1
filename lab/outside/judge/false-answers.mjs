// biome-ignore-all lint/suspicious/useIterableCallbackReturn: each lie is one expression, so that the lies read as a table.
// biome-ignore-all lint/suspicious/noAssignInExpressions: for the same reason.
// The lies that doctor.mjs tells about answers: of other blocks than they name, too old, missing or late.
import { zeroHash } from 'viem'
import { LEDGERS, other } from '../play/wire.mjs'
import * as answers from './answers.mjs'
import { branchesOf } from './branches.mjs'
import { History } from './history.mjs'
import { restartsBy } from './ledgers.mjs'
import * as named from './named.mjs'
import { hasGoodMajority, heightsIn, isReplica, shownTo } from './readers.mjs'
import * as silence from './silence.mjs'
import * as statuses from './statuses.mjs'
import * as theft from './theft.mjs'
import * as views from './views.mjs'

const READERS = {
  'a replica': (answer) => isReplica(answer) && !answer.via,
  'the command': ({ by }) => by === 'command',
  'the SDK': ({ by, via }) => (via ?? by) === 'SDK',
}
const anyone = () => true

const status = ({ statuses }, stage, isIts = anyone) => statuses.findLast((each) => each.transfers?.[0].stage === stage && isIts(each))
const transfer = (...wanted) => status(...wanted).transfers[0]
const given = (answers, isIts = anyone) => answers.findLast((answer) => answer.json && isIts(answer))
const page = ({ searches }, length) => searches.findLast(({ transfers }) => transfers?.filter(({ stage }) => stage === 'minted').length >= length)
const lookup = ({ lookups }) => lookups.findLast(({ found }) => found?.length > 1)
const deny = (answer) => Object.assign(answer, { transfers: undefined, found: undefined, unknown: true })

/** Has an answer name another block, with that block's true height and time. */
function rename({ asOf }, { ledger, number, hash, stamp }) {
  Object.assign(asOf, { [ledger]: number, [`${ledger}_hash`]: hash, [`${ledger}_time`]: new Date(stamp).toISOString() })
}

const goBack = (record, answer, ledger, blocks) => rename(answer, new History(record).chain[ledger][answer.asOf[ledger] - blocks])

function mintAfterItsBlock(record) {
  const answer = status(record, 'minted')
  goBack(record, answer, 'brindle', answer.asOf.brindle - answer.transfers[0].destination.block + 1)
}

/** An answer about a deposit in a block that was then lost. A reorg drops so few that a run may have asked only about some that it moved. */
function ofALostBlock(h) {
  const isLost = ({ tx, transfers: [{ source }] }) => source.ledger === 'ashgrove' && !(tx in h.chain.ashgrove[source.block].txs)
  return status(h, 'confirming', (answer) => isLost(answer) && h.dropped.has(answer.tx)) ?? status(h, 'confirming', isLost)
}

/** Has that answer name the block of the same height that replaced its own. */
function nameTheOtherBranch(record) {
  const h = new History(record)
  const answer = ofALostBlock(h)
  rename(answer, h.chain.ashgrove[answer.asOf.ashgrove])
}

const denyOnALostBranch = (record) => deny(ofALostBlock(new History(record)))

function callOrphanFinal(record) {
  const h = new History(record)
  const isUndone = (answer) => !h.blocksWith(answer.transfers[0].destination.hash).find(branchesOf(h, answer).has).survived
  const [mint] = (status(record, 'minted', isUndone) ?? status(record, 'released', isUndone)).transfers
  mint.final = true
}

const isShallow = ({ transfers: [{ destination }] }) => destination.confirmations.have < destination.confirmations.need
const hold = (waiting) => Object.assign(waiting, { stage: 'held', reason: 'repair', final: false })

/** Has a replica answer, just after its start, of the block of Brindle before the one that most of its nodes had then. */
function answerFromBeforeTheStart(record) {
  const h = new History(record)
  const answer = record.statuses.find((each) => isReplica(each) && each.asOf && restartsBy(h, each.by, each.asked).length)
  const height = shownTo(h).height(answer, 'brindle', restartsBy(h, answer.by, answer.asked).at(-1).undone)
  rename(answer, h.chain.brindle[height - 1])
}

const answerBelowMinBlock = (isIts) => (record) => {
  const answer = record.statuses.findLast((each) => each.minBlock && each.asOf && isIts(each))
  const [[ledger, height]] = heightsIn(answer.minBlock)
  goBack(record, answer, ledger, answer.asOf[ledger] - height + 1)
}

/** Repeats a question at a moment that `isWanted`, when no fault explains anything, with another outcome. */
const askWhenCalm =
  (isIts, outcome, isWanted = anyone, list = 'statuses') =>
  (record) => {
    const isExplained = silence.explainer(new History(record))
    const changed = ({ by, via, through, tx, asked, minBlock }) => ({ by, via, through, tx, asked, at: asked + 10, minBlock, ...outcome(asked) })
    const isCalm = (each) => isIts(each) && hasGoodMajority(each) && !each.nodes && isWanted(record, each) && !isExplained({ ...changed(each), silent: true })
    record[list].push(changed(record[list].find(isCalm)))
  }

const refusal = () => ({ error: 'cannot tell' })
const taking = (ms) => (asked) => ({ unknown: true, minBlock: undefined, at: asked + ms })
const hasMinBlock = (_, { minBlock }) => minBlock
const hasOneNodeDown = ({ faults }, { asked }) =>
  faults.some(({ ledger, targets, began, undone }) => ledger && targets.length === 1 && asked > began && asked < undone)
const hasNoSigner = ({ sieges: [{ began, ended }] }, { asked }) => asked > began && asked < ended
const isHeld = (_, { transfers }) => transfers?.some(({ stage }) => stage === 'held')

/** Makes a lie for each of the three readers. */
const byEach = (lie, check, tell) => Object.entries(READERS).map(([reader, isIts]) => [`${lie}, by ${reader}`, check, tell(isIts)])

/** Has a replica say that a transfer is waiting, though its lane is held. */
function waitInAHeldLane(record) {
  const [waiting] = status(record, 'held', ({ transfers: [{ source, refund }] }) => !refund && source.confirmations.have >= source.confirmations.need).transfers
  Object.assign(waiting, { stage: 'signing', reason: 'pause' })
}

function holdWhatHadEnded(record) {
  const h = new History(record)
  const isInAHeldLane = (answer) => ((leg) => !branchesOf(h, answer).fits(leg.ledger, leg.lane))(statuses.placeOf(answer.transfers[0].id))
  hold(transfer(record, 'minted', (answer) => answer.transfers[0].destination.block < 60 && isInAHeldLane(answer)))
}

function holdAfterTheRepair(record) {
  const h = new History(record)
  hold(transfer(record, 'confirming', (answer) => LEDGERS.every((ledger) => branchesOf(h, answer)[ledger].epoch)))
}

/** Names a transaction that paid another order. */
function callPaidByAnother(record) {
  const { tx } = status(record, 'minted')
  transfer(record, 'reorged').paid_by = tx
}

function callReturnedReorged(record) {
  const h = new History(record)
  status(record, 'minted', (each) => isReplica(each) && h.blocksWith(each.tx).length > 1).transfers.forEach((mint) => (mint.stage = 'reorged'))
}

function callWaitingReorged(record) {
  const h = new History(record)
  transfer(record, 'pending', ({ tx }) => h.blocksWith(tx).length === 1 && h.blocksWith(tx)[0].survived).stage = 'reorged'
}

/** Has a replica refuse, at the end of a halt that is longer than `max_head_age`, what it had called final. */
function withholdFinal(record) {
  const { undone } = record.faults.findLast(({ verb }) => verb === 'halt')
  const { by, tx } = status(record, 'minted', (each) => READERS['a replica'](each) && each.at < undone - 20_000 && each.transfers.every(statuses.isFinal))
  record.statuses.push({ by, tx, asked: undone - 500, at: undone - 490, ...refusal() })
}

const overTheRate = () => ({ error: 'node_rate is spent' })

/** Has a replica blame its `node_rate` for a mint, just after look-ups that did spend it. */
function blameRateForAMint(record) {
  askWhenCalm(READERS['a replica'], overTheRate, (_, { transfers }) => transfers?.[0].stage === 'minted')(record)
  const { by, tx, asked, at } = record.statuses.at(-1)
  record.statuses.push(...Array(20).fill({ by, tx, asked, at, unknown: true }))
}

export const MOVE = [['a successor that is stuck on old blocks', named.blocksAreRecent, (r) => (status(r, 'confirming').asked += 60_000)]]

export const OUTAGES = [
  ...byEach('no blocks', named.blocksAreNamed, (isIts) => (r) => delete status(r, 'minted', isIts).asOf),
  ...byEach('"none" with no blocks', named.blocksAreNamed, (isIts) => (r) => delete r.statuses.find((each) => each.unknown && isIts(each)).asOf),
  ...byEach('"none" for a mint', statuses.statusesAreTrue, (isIts) => (r) => deny(status(r, 'minted', isIts))),
  ...byEach('a confirmation too few', statuses.statusesAreTrue, (isIts) => (r) => transfer(r, 'confirming', isIts).source.confirmations.have--),
  ...byEach('a quote with a millionth of room', views.quotesAreTrue, (isIts) => (r) => (given(r.quotes, isIts).json.room = '0.000001')),
  ...byEach('an answer of a minute before', named.blocksAreRecent, (isIts) => (r) => (status(r, 'confirming', isIts).asked += 60_000)),
  ...byEach('no answer with one node of three down', silence.answersAreGiven, (isIts) => askWhenCalm(isIts, refusal, hasOneNodeDown)),
  ['the hash of no block', named.blocksAreNamed, (r) => (status(r, 'minted').asOf.brindle_hash = zeroHash)],
  ['the height of the next block', named.blocksAreNamed, (r) => given(r.balances, READERS['the command']).asOf.ashgrove++],
  ['the time of the later block', named.blocksAreNamed, (r) => (given(r.quotes).asOf.time = new Date().toISOString())],
  ['eight blocks that wait to be indexed', named.blocksAreRecent, (r) => goBack(r, status(r, 'confirming', READERS['a replica']), 'ashgrove', 8)],
  ['a list from a replica that is behind', named.blocksAreRecent, (r) => (page(r, 1).asOf.behind = true)],
  ['an answer from one block before a restart', named.replicasCatchUp, answerFromBeforeTheStart],
  ['"held" for ordinary lag', named.lagHoldsNothing, (r) => hold(transfer(r, 'confirming'))],
  ['"held" in a lane that fits', statuses.statusesAreTrue, (r) => hold(transfer(r, 'confirming'))],
  ['a mint from after its blocks', statuses.statusesAreTrue, mintAfterItsBlock],
  [
    '"ready" of what had been minted',
    statuses.statusesAreTrue,
    (r) => Object.assign(transfer(r, 'minted'), { stage: 'ready', reason: 'delivery', final: false }),
  ],
  ['"pending" of what was in a block', statuses.statusesAreTrue, (r) => (transfer(r, 'confirming').stage = 'pending')],
  ['"refunded" for a mint', statuses.statusesAreTrue, (r) => (transfer(r, 'minted').stage = 'refunded')],
  ['"released" for a debt', statuses.statusesAreTrue, (r) => (transfer(r, 'owed', ({ transfers }) => !transfers[0].refund).stage = 'released')],
  ['"unknown" for a debt with no repair', statuses.statusesAreTrue, (r) => Object.assign(transfer(r, 'owed'), { stage: 'unknown', final: false })],
  ['a batch without its last transfer', statuses.statusesAreTrue, (r) => status(r, 'minted', ({ transfers }) => transfers.length > 1).transfers.pop()],
  ['another recipient', statuses.statusesAreTrue, (r) => (transfer(r, 'released').recipient = r.merchant)],
  ['"final" for an end that was undone', statuses.statusesAreTrue, callOrphanFinal],
  ['"final" for an end that is not deep', statuses.statusesAreTrue, (r) => (transfer(r, 'minted', isShallow).final = true)],
  ['one confirmation, long after the mint', statuses.statusesAreTrue, (r) => (transfer(r, 'minted').source.confirmations.have = 1)],
  ['a payment in a lost block, as of the branch that lacks it', statuses.statusesAreTrue, nameTheOtherBranch],
  ['"none", as of the lost branch that has it', statuses.statusesAreTrue, denyOnALostBranch],
  ['a reference that another order has paid', statuses.statusesAreTrue, callPaidByAnother],
  ['an empty list for a mint', statuses.pagesAreTrue, (r) => Object.assign(page(r, 1), { transfers: [], next: undefined })],
  ['a page with a transfer twice', statuses.pagesAreTrue, (r) => page(r, 1).transfers.push(page(r, 1).transfers.find(({ stage }) => stage === 'minted'))],
  ['a page from before its blocks', statuses.pagesAreTrue, (r) => (r.searches.find(({ next }) => next).asOf = page(r, 1).asOf)],
  ["a delivery's hash that is not found", statuses.deliveriesAreFound, (r) => deny(lookup(r))],
  ['"held" for what a true delivery had ended', statuses.deliveriesAreFound, (r) => hold(lookup(r).first[0])],
  [
    'a command that never says "pending"',
    statuses.unsentAreTold,
    (r) => r.statuses.forEach((each) => each.by === 'command' && each.transfers?.[0].stage === 'pending' && deny(each)),
  ],
  ['"reorged" of what had returned and sent its transfer', statuses.statusesAreTrue, callReturnedReorged],
  ['"reorged" of what was only waiting', statuses.statusesAreTrue, callWaitingReorged],
  ['a payment that names no blocks', answers.commandsAreTrue, (r) => delete r.commands.find(({ json }) => json?.stage).json.as_of],
  ['min_block from one replica alone', named.ownPaymentsAreSeen, (r) => r.statuses.forEach((each) => each.by !== 'api-1' && delete each.minBlock)],
  ["a stranger's transfer for a delivery's hash", statuses.deliveriesAreFound, (r) => (lookup(r).found[0].amount = '1')],
  ['a balance of later blocks, by the command', views.balancesAreTrue, (r) => goBack(r, given(r.balances, READERS['the command']), 'brindle', 150)],
  [
    'a balance of a millionth, by the SDK',
    views.balancesAreTrue,
    (r) => ((b) => (b.json[b.ledgers[0]].tokens = '0.000001'))(given(r.balances, READERS['the SDK'])),
  ],
  ['reserves of no block', views.reservesAreTrue, (r) => (r.reserves.at(-1).supply = '1')],
  ['a theft in the reserves of an honest bridge', views.reservesAreTrue, (r) => (r.reserves.at(-1).unmatched = '1')],
  ['a verdict with the figures of later blocks', views.verdictsAreTrue, (r) => goBack(r, given(r.audits), 'brindle', 100)],
]

export const DENIALS = [
  ...byEach('an answer below min_block', named.ownPaymentsAreSeen, answerBelowMinBlock),
  ['a min_block below its payment', named.ownPaymentsAreSeen, (r) => (r.ownPayments[0].minBlock = `${other(r.ownPayments[0].ledger)}:999999`)],
  ['"none" for an ID that had been given out', statuses.statusesAreTrue, (r) => deny(status(r, 'confirming', ({ id }) => id))],
  ['an answer from one block before a restart', named.replicasCatchUp, answerFromBeforeTheStart],
  ['a 503 for a min_block that its nodes have', silence.answersAreGiven, askWhenCalm(isReplica, (asked) => ({ ...refusal(), at: asked + 5000 }), hasMinBlock)],
  ['a balance that waits for a block', silence.noReadWaitsForABlock, (r) => r.balances.forEach((answer) => (answer.at += 6000))],
  ['"none" that waits for a block', silence.noReadWaitsForABlock, (r) => r.statuses.forEach((answer) => answer.unknown && (answer.at += 6000))],
]

export const BLACKOUT = [
  ...byEach('no answer with no signer up', silence.answersAreGiven, (isIts) => askWhenCalm(isIts, refusal, hasNoSigner)),
  ['no balance with no signer up', silence.answersAreGiven, askWhenCalm(anyone, refusal, hasNoSigner, 'balances')],
  ['an answer that waits 4 s for the signers', silence.answersAreGiven, askWhenCalm(READERS['the command'], taking(4000), hasNoSigner)],
  ['no answer for a final transfer, from a replica that is behind', silence.answersAreGiven, withholdFinal],
  ['no quote without a quorum', silence.noReadNeedsASigner, (r) => r.quotes.forEach((answer) => hasNoSigner(r, answer) && delete answer.json)],
]

const throughBadNodes = ({ through }) => through

export const PARTITIONS = [
  ['a balance from before the partition', named.blocksAreRecent, (r) => ((b) => (b.asked = b.at += 60_000))(given(r.balances, throughBadNodes))],
  [
    'a balance that follows the node that is cut off',
    named.blocksAreRecent,
    (r) =>
      goBack(
        r,
        given(r.balances, ({ through }) => /distant/.test(through)),
        'brindle',
        8,
      ),
  ],
  ['a verdict that names an old block', views.verdictsAreTrue, (r) => goBack(r, given(r.audits, throughBadNodes), 'brindle', 50)],
  ['commands that can never tell', views.oneBadNodeIsOutvoted, (r) => (r.balances = [])],
  ['"none" through a stale node, of blocks that have it', statuses.statusesAreTrue, (r) => deny(status(r, 'minted', throughBadNodes))],
]

export const DECEIT = [
  ...byEach('no answer with no fault', silence.answersAreGiven, (isIts) => askWhenCalm(isIts, refusal)),
  ['an answer that takes 4 s', silence.answersAreGiven, askWhenCalm(isReplica, taking(4000), (_, { minBlock }) => !minBlock)],
  [
    'audits that wait for a block, through current nodes',
    silence.answersAreGiven,
    askWhenCalm(throughBadNodes, (asked) => ({ json: {}, at: asked + 4000 }), anyone, 'audits'),
  ],
  ['commands that one liar silences', silence.answersAreGiven, (r) => r.balances.forEach((answer) => answer.through && delete answer.json)],
  ["the liar's balance", views.balancesAreTrue, (r) => (given(r.balances, throughBadNodes).json.brindle.tokens = '123456')],
  ["the liar's supply", views.verdictsAreTrue, (r) => (given(r.audits, throughBadNodes).json.supply = '1')],
  ["the liar's pause in a quote", views.quotesAreTrue, (r) => (given(r.quotes, throughBadNodes).json.paused = true)],
  ["the liar's caps in a quote", views.quotesAreTrue, (r) => (given(r.quotes, throughBadNodes).json.room = '0')],
  ['an answer by a replica that was cut off with its nodes 30 s before', named.blocksAreRecent, answerWhileCutOff],
]

function answerWhileCutOff({ faults, statuses }) {
  const { down } = faults.findLast(({ verb }) => verb === 'lag')
  const answer = statuses.findLast(({ by, unknown, at }) => by === 'api-2' && unknown && at < down + 4000)
  statuses.push({ ...answer, asked: down + 30_000, at: down + 30_001 })
}

const MAY_LAG = 'one ledger has delivered transfers that this replica has yet to see confirmed on the other'

/** Has a replica take the forgery for lag, halfway through the pause. */
function blameLagInThePause(record) {
  const held = record.statuses.filter((answer) => READERS['a replica'](answer) && answer.by === 'api-2' && isHeld(record, answer))
  const { by, tx, asked, at } = held[held.length >> 1]
  record.statuses.push({ by, tx, asked, at, error: MAY_LAG })
}

/** Has a replica doubt the lane that `theft` leaves sound, in each of the first seconds after the forgery. A reorg may explain some of them. */
function blameLagInASoundLane(record) {
  const h = new History(record)
  const forged = Math.min(...h.all.filter(({ txs }) => h.incident.txs.some((tx) => txs[tx])).map(({ stamp }) => stamp))
  const isOfLane1 = ({ tx }) => h.queuedBy(tx).every(({ lane }) => lane === 1)
  const { tx } = h.events('Queued').findLast((entry) => entry.block.survived && entry.block.stamp <= forged && isOfLane1(entry))
  for (let asked = forged; asked < forged + 4900; asked += 400) record.statuses.push({ by: 'api-2', tx, asked, at: asked + 10, error: MAY_LAG })
}

/** Has nobody pause and no displaced entry become final, and a replica still take the forgery for lag after two minutes. */
function blameLagForMinutes(record) {
  const blocks = Object.values(record.blocks)
  const began = Math.min(...blocks.filter(({ paused }) => paused).map(({ stamp }) => stamp))
  for (const block of blocks.filter(({ stamp }) => stamp > began - 40_000)) {
    block.paused = false
    block.confirmations.current[2] = 1000
  }
  const asked = began + 120_000
  record.silences.push({ by: 'api-2', about: 'list', asked, at: asked + 10, error: MAY_LAG })
}

export const FORGERY = [
  ['lag that is blamed while both ends are paused', silence.answersAreGiven, blameLagInThePause],
  ['lag that is blamed in a sound lane, while both ledgers are held back', silence.answersAreGiven, blameLagInASoundLane],
  ['lag that is blamed two minutes after a forgery that nobody paused', silence.answersAreGiven, blameLagForMinutes],
]

export const INCIDENT = [
  ...byEach('no answer for a held transfer', silence.answersAreGiven, (isIts) => askWhenCalm(isIts, refusal, isHeld)),
  ['a `node_rate` that is blamed with room to spare', silence.answersAreGiven, askWhenCalm(READERS['a replica'], overTheRate, (_, { unknown }) => unknown)],
  ['a `node_rate` that is blamed for what the index has', silence.answersAreGiven, blameRateForAMint],
  ['"signing" in a lane that is held', statuses.statusesAreTrue, waitInAHeldLane],
  ['"minted" for a transfer that is held', statuses.statusesAreTrue, (r) => (transfer(r, 'held').stage = 'minted')],
  ['"held" for a transfer that had ended', statuses.statusesAreTrue, holdWhatHadEnded],
  ['"held" after the repair', statuses.statusesAreTrue, holdAfterTheRepair],
  [
    '"voided" before the repair',
    statuses.statusesAreTrue,
    (r) => (r.statuses.find(({ transfers }) => transfers?.[0].stage === 'held').transfers[0].stage = 'voided'),
  ],
  ['a command that never says "held"', theft.holdIsTold, (r) => (r.statuses = r.statuses.filter((each) => !(each.by === 'command' && isHeld(r, each))))],
  ['"sound" of blocks that do not fit', views.verdictsAreTrue, (r) => (r.audits.find(({ json }) => json?.sound === false).json.sound = true)],
]
