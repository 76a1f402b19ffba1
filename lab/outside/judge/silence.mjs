// "Cannot tell" is never false, so a bridge could keep most promises by saying nothing else. docs/api.md, docs/client.md and
// docs/audit.md say when it may be said, and this allows it only then.
import { toFunctionSelector } from 'viem'
import { LEDGERS, other, unpack } from '../play/wire.mjs'
import { STALE_MS } from './answers.mjs'
import { KINDS, laneOf } from './history.mjs'
import { isRenumbered } from './theft.mjs'
import { USABLE } from './views.mjs'

/** An answer may wait for a new block of Ashgrove, and for this much more. A node that hangs may add 8 s to the block and its second. */
const [PATIENCE_MS, WITH_A_HANGING_NODE_MS] = [6000, 9000]
/** A replica is behind once a block is this late. */
const LATE_BLOCK_MS = 2000
/** The default `max_head_age`. A ledger that catches up after a stall makes blocks at its pace or faster, and they are still too old. */
const MAX_HEAD_AGE_MS = { ashgrove: 40_000, brindle: 8000 }
/** A signer that is restarted with a new config, and has its data and its nodes, gives heads again within this time. */
const RESTARTING_MS = 10_000
/** A replica is allowed this long for each transfer of a new branch, which is a third of what peak gives it. */
const INDEXING_MS = 1
/** A provider gives at most this many logs in a reply. A block with more is shown only once it is whole, and a minute is allowed for that. */
const [PAGE, PAGING_MS] = [10_000, 60_000]
/** For this long after a delivery that its source does not have, a replica cannot tell a forgery from a branch that it has missed. */
const OUTRUN_MS = 90_000
const OUTRUN = /has taken transfers that it has not seen/

/** Every question, with `silent` set if it got no answer. Lists of nodes that lack a good majority are left out. */
export function questions(h) {
  // A forged delivery looks like one whose source the nodes have yet to see.
  const forged = new Set(h.incident && h.consumed.filter(isRenumbered(h)).map(({ tx }) => tx))
  const isOfTrueEntries = ({ tx }) => !forged.has(tx)
  const withSilence = (list, isSilent, by) => list.map((question) => ({ by, ...question, silent: isSilent(question) }))
  return [
    ...withSilence(h.statuses, ({ transfers, unknown }) => !transfers && !unknown),
    ...withSilence(h.lookups.filter(isOfTrueEntries), ({ found, unknown }) => !found && !unknown),
    ...withSilence(h.balances, ({ json }) => !json, 'trestle balance'),
    ...withSilence(h.quotes, ({ json }) => !json, 'trestle deposit --quote'),
    ...withSilence(h.audits, ({ json }) => !json, 'trestle audit'),
    ...withSilence([...h.reserves, ...h.healths, ...(h.searches ?? []).map((search) => ({ ...search, isSearch: true }))], () => false),
    ...withSilence(h.silences, () => true),
  ].filter(({ through }) => !through || USABLE.includes(through))
}

const isOfTransfers = ({ tx, by, isSearch }) => Boolean(tx) || isSearch || by === 'trestle audit'

/** The spans in which a ledger gave nobody a current view, or one that was hard to read. */
function troubles(h, ledger) {
  const blockMs = 1000 * h.ledgers[ledger].blockSeconds
  const seen = h.all
    .filter((block) => block.ledger === ledger && !block.byReorg)
    .map((block) => block.seen)
    .sort((a, b) => a - b)
  const gaps = seen.slice(1).map((to, i) => ({ from: seen[i] + blockMs, to }))
  const indexing = (added) => added.flatMap((hash) => h.blocks.get(hash).events.filter(({ name }) => name === 'Queued')).length * INDEXING_MS
  const reorgs = h.reorgs
    .filter((reorg) => reorg.ledger === ledger)
    .flatMap(({ asked, at, orphaned, added }) => [
      { from: asked, to: at + indexing(added) },
      // Until a shorter branch has grown back, a delivery may lack the confirmations of its source. That is no matter for a balance, a quote or the health.
      { from: asked, to: at + Math.max(0, orphaned.length - added.length) * blockMs + indexing(added), only: isOfTransfers },
    ])
  const huge = h.all.filter((block) => block.ledger === ledger && block.events.length > PAGE)
  const tooOld = h.chain[ledger].slice(1).map(({ seen }, i) => ({ from: h.chain[ledger][i].stamp + MAX_HEAD_AGE_MS[ledger], to: seen }))
  const halts = h.faults.filter(({ verb, targets }) => verb === 'halt' && targets.includes(ledger))
  const wasDueInAHalt = ({ from }) => halts.some(({ began, undone }) => began <= from && from - MAX_HEAD_AGE_MS[ledger] <= undone)
  return [
    ...gaps.filter(({ from, to }) => to - from > LATE_BLOCK_MS),
    ...tooOld.filter((span) => span.from < span.to && wasDueInAHalt(span)),
    ...reorgs,
    ...huge.map(({ stamp }) => ({ from: stamp, to: stamp + PAGING_MS })),
  ]
}

const hangingSieges = (h) => (h.sieges ?? []).filter(({ what }) => what.endsWith('hangs'))
const outagesOf = (h, name) =>
  [...h.faults, ...h.copies].filter(({ targets }) => targets.includes(name)).map(({ began, ready = Infinity }) => ({ from: began, to: ready }))

/** The spans in which no more than half of a list of nodes were up. */
function withoutMajority(h, names) {
  const outages = names.flatMap((name) => outagesOf(h, name))
  return outages.flatMap(({ from }) => {
    const ends = outages.filter((each) => each.from <= from && each.to > from).map(({ to }) => to)
    const lost = ends.sort((a, b) => b - a)[Math.ceil(names.length / 2) - 1]
    return lost ? [{ from, to: lost }] : []
  })
}

/** When an entry was seen to have a final end, or its refund was. One that became a debt is taken to stay owed. */
function endedAt(h, { kind, amount, lane, number }) {
  const delivery = h.delivered(`${kind} ${amount}`).find((each) => each.block.survived && each.lane === lane && each.number === number)
  if (!delivery) return Infinity
  if (delivery.isCredited) return h.finality(delivery.block, amount).seen
  const refunds = h.queued(`refund ${amount}`).filter(({ block, tx }) => kind === 'deposit' && block.survived && tx === delivery.tx)
  return refunds.length ? Math.max(...refunds.map((refund) => endedAt(h, { ...refund, kind: 'refund' }))) : Infinity
}

/** When all that a transaction sent or delivered was seen to be final. */
function settledAt(h, hash) {
  const block = h.blocksWith(hash).find(({ survived }) => survived)
  const events = block?.events.filter(({ tx }) => tx === hash) ?? []
  const entries = events.flatMap((event) => (event.name === 'Queued' ? [event] : event.name === 'Delivered' ? unpack(event) : []))
  return entries.length ? Math.max(...entries.map((entry) => endedAt(h, { ...entry, kind: KINDS[entry.kind] }))) : Infinity
}

/**
 * A denial, and a balance or a quote by the command, need three signers to give the time. So does its status, unless every transfer
 * is final and none is owed. A repair can make one unsettled again. A replica's stages need none.
 * A status that gives no answer must also give that reason, unless it was asked through a list of bad nodes, and so was stopped before it could.
 */
function needsSigners(h, { by, through, silent, tx, asked, at, unknown, found, error }) {
  const lacksTime = unknown || found?.length === 0 || /confirm the time|do not show it/.test(error)
  if (by !== 'trestle status') return lacksTime || ['trestle balance', 'trestle deposit --quote'].includes(by)
  const isUnsettled = settledAt(h, tx) >= asked - STALE_MS || h.all.some(({ epoch, stamp }) => epoch > 0 && stamp <= at)
  return isUnsettled && (!silent || lacksTime || Boolean(through))
}

/** Whether a replica gave that as its reason, for a transaction that a reorg had undone or that lacked its confirmations. */
function mayHaveMoved(h, { tx, asked, error }) {
  if (!OUTRUN.test(error)) return false
  const isConfirmedIn = (block) => block.survived && block.txs[tx] && h.tx.get(tx).amounts.every((amount) => h.finality(block, amount).seen < asked - STALE_MS)
  return h.tx.has(tx) && !h.blocksWith(tx).some(isConfirmedIn)
}

/** The time from a change of a ledger's signers that follows a block, and comes before the next repair, to that repair. */
export function rotatedAfter(h, { ledger, number, epoch }) {
  const isRotation = ({ call }) => call.startsWith(toFunctionSelector('setSigners(address[],uint8)'))
  const rotations = h.events('Scheduled').filter(isRotation)
  const rotates = ({ events }) => events.some(({ name, id }) => name === 'Executed' && rotations.some((each) => each.id === id))
  const rotated = h.chain[ledger].find((block) => block.number > number && block.epoch === epoch && rotates(block))
  return rotated && { from: rotated.stamp, to: h.chain[ledger].find((block) => block.epoch > epoch)?.stamp ?? Infinity }
}

/**
 * After a forged delivery, that reason is also given of a confirmed transfer that waits in the same lane, until the source has a block
 * that is stamped after the delivery. It is given again from a change of the signers to the repair.
 */
function whileOutrun(h) {
  return h.consumed
    .filter((entry) => h.incident.txs.includes(entry.tx) && isRenumbered(h)(entry))
    .flatMap(({ block, lane }) => {
      const source = other(block.ledger)
      const isOfTheLane = ({ block: { ledger }, amount }) => ledger === source && laneOf(amount) === lane
      const waits = (kind, asked) => (entry) =>
        isOfTheLane(entry) &&
        !h.delivered(`${kind} ${entry.amount}`).some((end) => end.block.survived && end.block.seen < asked - STALE_MS && !isRenumbered(h)(end))
      const only = ({ tx, asked, error }) =>
        OUTRUN.test(error) && h.tx.get(tx)?.amounts.some((amount) => KINDS.some((kind) => h.queued(`${kind} ${amount}`).some(waits(kind, asked))))
      const unseen = { from: block.stamp, to: h.chain[source].find(({ stamp }) => stamp > block.stamp)?.seen ?? block.stamp, only }
      const rotated = rotatedAfter(h, block)
      const ifSurvived = (question) => only(question) && h.blocksWith(question.tx).some(({ survived }) => survived)
      return rotated ? [unseen, { ...rotated, only: ifSurvived }] : [unseen]
    })
}

/**
 * In an incident, nobody can tell what became of an entry that was delivered early until it is final, or of a payout between the
 * two ends' repairs.
 */
function incidents(h) {
  if (!h.incident) return []
  const stamps = (wanted) => LEDGERS.map((ledger) => h.chain[ledger].find(wanted)?.stamp ?? Infinity)
  const repairs = stamps(({ epoch }) => epoch > 0)
  const forged = Math.min(...stamps(({ txs }) => h.incident.txs.some((tx) => tx in txs)), h.incident.began ?? Infinity)
  const deepestMs = 1000 * h.ledgers.ashgrove.blockSeconds * h.chain.ashgrove[0].confirmations.current[2]
  // docs/audit.md has the audit wait after each theft. Of the other questions after the later ones, only those of `mayHaveMoved` and `whileOutrun` are excused.
  const later = (h.slips?.resumes ?? []).map(({ theft }) => h.blocksWith(theft)[0].stamp)
  const stopped = Math.max(forged, ...stamps(({ paused, stamp }) => paused && stamp >= forged).filter(Number.isFinite))
  const outrun = (from, last = from) => ({ from, to: last + OUTRUN_MS, only: (question) => mayHaveMoved(h, question) })
  return [
    { from: forged, to: forged + deepestMs },
    outrun(forged, stopped),
    ...whileOutrun(h),
    ...later.map((from) => outrun(from)),
    ...later.map((from) => ({ from, to: from + deepestMs, only: ({ by }) => by === 'trestle audit' })),
    { from: Math.min(...repairs), to: Math.max(...repairs) },
  ]
}

const withoutQuorum = (h) => withoutMajority(h, Object.keys(h.signers))

/** Returns a function that says whether a fault explains a question's silence. What has ended may take `STALE_MS` to be noticed. */
export function explainer(h, withoutSigners = withoutQuorum(h)) {
  const ofLedgers = LEDGERS.flatMap((ledger) => troubles(h, ledger))
  const known = new Map()
  const spansOf = ({ by, through, nodes }) => {
    const lists = LEDGERS.map((ledger, i) => {
      const validators = [1, 2, 3].map((n) => `${ledger}/validator-${n}`)
      // The usable lists have lost one node already, so they need both of the others.
      if (through) return (through.includes('lying') ? validators.slice(1) : validators.slice(0, 2)).map((name) => [name])
      return [nodes ? [nodes[i]] : (h.nodesOf?.[by]?.filter((name) => name.endsWith(ledger)) ?? validators)]
    })
    return [...ofLedgers, ...h.stalls, ...outagesOf(h, by), ...lists.flat().flatMap((names) => withoutMajority(h, names)), ...incidents(h)]
  }
  return (question) => {
    const key = `${question.by} ${question.through} ${question.nodes}`
    if (!known.has(key)) known.set(key, spansOf(question))
    const overlaps = ({ from, to, only }) => from <= question.at && question.asked <= to + STALE_MS && (!only || only(question))
    return known.get(key).some(overlaps) || (withoutSigners.some(overlaps) && needsSigners(h, question))
  }
}

export function answersAreGiven(h, broke) {
  const isExplained = explainer(h)
  const all = questions(h)
  const calm = all.filter((question) => !isExplained(question))
  const hangs = [
    ...h.faults.filter(({ verb, targets }) => ['freeze', 'cut'].includes(verb) && targets.some((name) => name.includes('validator'))),
    ...hangingSieges(h).map(({ began, ended }) => ({ began, undone: ended })),
  ]
  const meetsHang = ({ through, asked, at }) => through?.includes('hanging') || hangs.some(({ began, undone }) => began <= at && asked <= undone)
  const limit = (question) => 1000 * h.ledgers.ashgrove.blockSeconds + (meetsHang(question) ? WITH_A_HANGING_NODE_MS : PATIENCE_MS)
  for (const { transfers, json, found, ...question } of calm) {
    if (question.silent) broke('no fault explains its silence', question)
    else if (question.at - question.asked > limit(question)) broke(`no fault explains a wait of ${question.at - question.asked} ms`, question)
  }
  // The signers excuse only the part of a wait for which they were out.
  const [outages, isOtherwiseExplained] = [withoutQuorum(h), explainer(h, [])]
  for (const { transfers, json, found, ...question } of all.filter((each) => isExplained(each) && !isOtherwiseExplained(each))) {
    const back = Math.max(question.asked, ...outages.filter(({ from }) => from <= question.at).map(({ to }) => to))
    if (question.at - back > limit(question)) broke(`it waited ${question.at - back} ms with three signers back`, question)
  }
  for (const fault of h.faults.filter(({ isReconfigured }) => isReconfigured))
    if (!(fault.ready - fault.undone <= RESTARTING_MS)) broke('a restart does not explain so long a time without a head', fault)
  if (!calm.length) broke('nothing was asked without a fault')
  const slowest = calm.reduce((most, { asked, at }) => Math.max(most, at - asked), 0)
  return `${all.filter(({ silent }) => silent).length} of ${all.length} questions unanswered; ${calm.length} were asked with no such fault, and took up to ${(slowest / 1000).toFixed(1)} s; the recorder stalled ${h.stalls.length} times`
}
