// Which blocks an answer may name: true ones, recent ones, and none below what the caller or the reader's own nodes had.
import { LEDGERS, laneOf, other } from '../play/wire.mjs'
import { STALE_MS } from './answers.mjs'
import { branchesOf, isConfirmedPrefix, withBranches } from './branches.mjs'
import { restartsBy } from './ledgers.mjs'
import { briefly, hasGoodMajority, heightsIn, isReplica, maxHeadAge, questions, shownTo } from './readers.mjs'
import { allStatuses, amountOf, isFinal, legsOf, placeOf } from './statuses.mjs'

/** A replica may take this long to index a block. */
const INDEXING_MS = 2000
/** A block's time is in whole seconds. */
const ROUNDING_MS = 1000
const STATUS_PAGE = ['health', 'reserves']

/** A replica that is catching up gives its health, and says that it is behind. It has no block to name. */
const answered = (h) => questions(h).filter(({ silent, behind, asOf }) => !silent && !(behind && !asOf))

export function blocksAreNamed(h, broke) {
  const answers = answered(h)
  for (const answer of answers) {
    const { asOf, ledgers = LEDGERS } = answer
    const at = branchesOf(h, answer, ledgers)
    if (!at) {
      broke('it does not name true blocks', briefly(answer))
      continue
    }
    for (const ledger of ledgers) {
      const { number, stamp, notBefore } = at[ledger]
      if (asOf[ledger] !== number || Date.parse(asOf[`${ledger}_time`]) !== stamp)
        broke(`that is not the height and time of its block of ${ledger}`, briefly(answer))
      if (notBefore > answer.at + ROUNDING_MS) broke(`its block of ${ledger} had yet to be made`, briefly(answer))
    }
    if (Date.parse(asOf.time) !== Math.min(...ledgers.map((ledger) => at[ledger].stamp))) broke('its time is not that of the earlier block', briefly(answer))
  }
  return `${answers.length} answers`
}

/** A look-up of final transfers is given however old its blocks are. So is the status page, if it says that it is behind. */
function mayBeOld(answer) {
  const { about, asOf, transfers = answer.found } = answer
  const areFinal = ['status', 'delivery'].includes(about) && transfers?.every(isFinal)
  return isReplica(answer) ? asOf.behind && (areFinal || STATUS_PAGE.includes(about)) : areFinal
}

/** Whether an answer has a ledger up to a height, or stops short of it so that its inbox fits its block of the other ledger. */
function reaches(h, answer, at, ledger, height) {
  if (at[ledger].number >= height) return true
  const source = at[other(ledger)]
  const isAhead = (block, lanes = [0, 1, 2]) => lanes.some((lane) => !isConfirmedPrefix(h, block, source, lane))
  const next = h.atHeight(`${ledger} ${at[ledger].number + 1}`)
  const newest = h.chain[ledger].findLast(({ notBefore }) => notBefore <= answer.at)
  if (!source) return false
  if (isReplica(answer) || answer.about === 'audit') return next.some((block) => block.parent === at[ledger].hash && isAhead(block))
  // Where the newest blocks do not fit in a transfer's lane, the Go client's status goes back to a destination that is no newer than the source.
  const lanes = (answer.transfers ?? answer.found ?? []).map((transfer) => laneOf(amountOf(transfer)))
  return next.every(({ stamp }) => stamp > source.stamp) && [newest, ...next].some((block) => isAhead(block, [...new Set(lanes)]))
}

export function blocksAreRecent(h, broke) {
  const shown = shownTo(h)
  const answers = withBranches(h, answered(h)).filter(([answer]) => !mayBeOld(answer))
  for (const [answer, at] of answers) {
    if (answer.asOf.behind) broke('it answers though it is behind', briefly(answer))
    const since = answer.asked - STALE_MS - (isReplica(answer) ? INDEXING_MS : 0)
    const wasDeaf = h.faults.some(
      ({ verb, targets, began, ready }) => ['freeze', 'cut'].includes(verb) && targets.includes(answer.by) && began <= answer.at && !(ready < since),
    )
    for (const ledger of answer.ledgers ?? LEDGERS) {
      if (answer.asked - at[ledger].stamp > maxHeadAge(answer, ledger) + ROUNDING_MS)
        broke(`its block of ${ledger} is older than max_head_age`, briefly(answer))
      if (!hasGoodMajority(answer) || wasDeaf) continue
      const hadLeftIt = at[ledger].orphanedBy < since && shown.stamp(answer, ledger, since) > at[ledger].orphanedBy
      if (hadLeftIt || !reaches(h, answer, at, ledger, shown.height(answer, ledger, since)))
        broke(`most of its nodes had long had a later block of ${ledger}`, briefly(answer))
    }
  }
  return `${answers.length} answers`
}

/** Nothing comes from the index of a replica that has been started, with any disk, until it has what most of its nodes had then. */
export function replicasCatchUp(h, broke) {
  const shown = shownTo(h)
  const starts = new Set()
  for (const [answer, at] of withBranches(h, answered(h)).filter(([answer]) => isReplica(answer))) {
    const start = restartsBy(h, answer.by, answer.at).findLast(({ down }) => down <= answer.asked)
    if (!start) continue
    starts.add(start)
    for (const ledger of LEDGERS) {
      if (!reaches(h, answer, at, ledger, shown.height(answer, ledger, start.undone)))
        broke(`it answers from before it started, on ${ledger}`, briefly(answer), start)
    }
  }
  return `${starts.size} starts`
}

/** `statusesAreTrue` shows that an answer of blocks this high has the payment, unless a reorg has moved it. */
export function ownPaymentsAreSeen(h, broke) {
  const answers = withBranches(h, answered(h)).filter(([{ minBlock }]) => minBlock)
  for (const [answer, at] of answers) {
    if (heightsIn(answer.minBlock).some(([ledger, height]) => at[ledger]?.number < height)) broke('it is of blocks below min_block', briefly(answer))
  }
  for (const payment of h.ownPayments) {
    const [[ledger, height] = []] = heightsIn(payment.minBlock).filter(([each]) => each === payment.ledger)
    if (!h.blocksWith(payment.tx).some((block) => block.ledger === ledger && block.number <= height)) broke('its min_block is below its payment', payment)
  }
  const ways = new Set(answers.map(([{ by, via, about }]) => `${via ?? by} ${about}`))
  if (new Set(answers.map(([{ by }]) => by)).size < 3) broke('the command and both replicas were not all asked')
  return `${answers.length} answers in ${ways.size} ways, and ${h.ownPayments.length} payments by the command and the SDK`
}

/** On an honest bridge a lane is held only for a reader whose block of the source is long out of date, or while a shorter branch regrows. */
export function lagHoldsNothing(h, broke) {
  const held = withBranches(h, [...allStatuses(h), ...h.searches]).flatMap(([answer, at]) =>
    (answer.transfers ?? []).flatMap(legsOf).flatMap(({ stage, id }) => (stage === 'held' ? [[answer, at[placeOf(id).ledger]]] : [])),
  )
  for (const [answer, source] of held) {
    const span = { from: answer.asked - STALE_MS, to: answer.at }
    const isRegrowing = h.atHeight(`${source.ledger} ${source.number + 1}`).some(({ cutOff }) => cutOff <= answer.at)
    if (!isRegrowing && !h.wasPassed(source, span) && !(source.orphanedBy < span.from)) broke('ordinary lag shows as a hold', answer)
  }
  return `${held.length} held`
}
