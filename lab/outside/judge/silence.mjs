// "Cannot tell" is never false, so a bridge could keep most promises by saying nothing else. It is allowed only of a reader that is down
// or catching up, that lacks most of its nodes, or whose newest block is older than `max_head_age`. No signer is ever a cause.
import { usageBetween } from '../play/cores.mjs'
import { LEDGERS, other } from '../play/wire.mjs'
import { STALE_MS } from './answers.mjs'
import { isConfirmedPrefix } from './branches.mjs'
import { takesForgeryForLag } from './doubts.mjs'
import { index } from './history.mjs'
import { rateWasSpent } from './node-rate.mjs'
import { briefly, hasGoodMajority, heightsIn, isReplica, maxHeadAge, nodesOf, questions, shownTo } from './readers.mjs'
import { isFinal } from './statuses.mjs'

/** An answer takes no longer than this on a busy machine, whatever the block time, and beside a node or a signer that hangs. */
const PATIENCE_MS = 3000
/** A reader waits at most this long for `min_block`. */
const MIN_BLOCK_MS = 5000
/** A replica indexes a block or a new branch in this time, and a branch takes this much more for each transfer, which is a third of what peak gives it. */
const [INDEXED_MS, PER_TRANSFER_MS] = [2000, 1]
/** A provider gives at most this many logs in a reply. A block with more is shown only once it is whole, and a minute is allowed for that. */
const [PAGE, PAGING_MS] = [10_000, 60_000]

/** What has ended may take `STALE_MS` to be noticed. */
const andThen = (span) => ({ ...span, to: span.to + STALE_MS })

/** The spans in which a replica has a new branch or a huge block to index. */
function catchingUp(h) {
  const transfersIn = (hashes) => hashes.flatMap((hash) => h.blocks.get(hash).events.filter(({ name }) => name === 'Queued')).length
  return [
    ...h.reorgs.map(({ asked, at, added }) => ({ from: asked, to: at + INDEXED_MS + transfersIn(added) * PER_TRANSFER_MS })),
    ...h.all.filter(({ events }) => events.length > PAGE).map(({ stamp }) => andThen({ from: stamp, to: stamp + PAGING_MS })),
  ]
}

/** A node that lags still answers, so it is not out. */
const outagesOf = (h, name) =>
  [...h.faults, ...h.copies]
    .filter(({ verb, targets }) => verb !== 'lag' && targets.includes(name))
    .map(({ began, ready = Infinity }) => ({ from: began, to: ready }))

/** The spans in which no more than half of a list of nodes were up. */
function withoutMajority(h, names) {
  const outages = names.flatMap((name) => outagesOf(h, name))
  return outages.flatMap(({ from }) => {
    const ends = outages.filter((each) => each.from <= from && each.to > from).map(({ to }) => to)
    const lost = ends.sort((a, b) => b - a)[Math.ceil(names.length / 2) - 1]
    return lost ? [{ from, to: lost }] : []
  })
}

/** The audit gives no verdict on a forgery until the entry that it displaced is final. */
function incidents(h) {
  if (!h.incident) return []
  const stamps = (wanted) => LEDGERS.map((ledger) => h.chain[ledger].find(wanted)?.stamp ?? Infinity)
  const forged = Math.min(...stamps(({ txs }) => h.incident.txs.some((tx) => tx in txs)), h.incident.began ?? Infinity)
  const deepestMs = 1000 * h.ledgers.ashgrove.blockSeconds * h.chain.ashgrove[0].confirmations.current[2]
  const thefts = [forged, ...(h.slips?.resumes ?? []).map(({ theft }) => h.blocksWith(theft)[0].stamp)]
  return thefts.map((from) => ({ from, to: from + deepestMs, only: ({ about }) => about === 'audit' }))
}

/** Returns a function that says whether a fault explains a question's silence, or its wait. */
export function explainer(h) {
  const [known, shown] = [new Map(), shownTo(h)]
  const spansOf = (question) => {
    const { by, through } = question
    const lists = (question.ledgers ?? LEDGERS).flatMap((ledger) => {
      const nodes = nodesOf(h, question, ledger)
      // The usable lists have lost one node already, so they need both of the others.
      return through ? (through.includes('lying') ? nodes.slice(1) : nodes.slice(0, 2)).map((name) => [name]) : [nodes]
    })
    const outages = [...h.stalls, ...outagesOf(h, by), ...lists.flatMap((names) => withoutMajority(h, names)), ...incidents(h)]
    return [...outages.map(andThen), ...(isReplica(question) ? catchingUp(h) : [])]
  }
  const wasTooOld = (question, moment) => LEDGERS.some((ledger) => moment - shown.stamp(question, ledger, moment) > maxHeadAge(question, ledger) - 1000)
  // What a reader has called final, it must still give when its blocks are old.
  const finals = index(
    h.statuses.filter(({ transfers }) => transfers?.every((transfer) => isFinal(transfer) && transfer.stage !== 'failed')),
    ({ by, through, nodes, tx }) => `${by} ${through} ${nodes} ${tx}`,
  )
  const knewItFinal = ({ by, through, nodes, tx, asked }) => finals(`${by} ${through} ${nodes} ${tx}`).some(({ at }) => at < asked)
  const mayLack = (question, ledger, height) => {
    const had = (each) => shown.height(question, each, question.at - INDEXED_MS)
    // A replica stays at the last pair of blocks that fit, for as long as that is fresh. So one ledger's block can hold the other back.
    const isAhead = (block) => [0, 1, 2].some((lane) => !isConfirmedPrefix(h, block, h.chain[other(block.ledger)][had(other(block.ledger))], lane))
    const waitsFor = (block) =>
      block.ledger === ledger
        ? block.number <= height
        : h.atHeight(`${ledger} ${height}`).some((wanted) => [0, 1, 2].some((lane) => !isConfirmedPrefix(h, wanted, h.blocks.get(block.parent), lane)))
    const isHeldBack = (block) => {
      const age = question.asked - block.stamp
      return age >= -MIN_BLOCK_MS && age < maxHeadAge(question, 'brindle') && isAhead(block) && !isAhead(h.blocks.get(block.parent)) && waitsFor(block)
    }
    return had(ledger) < height || (isReplica(question) && h.all.some(isHeldBack))
  }
  const lackedMinBlock = (question) => heightsIn(question.minBlock).some(([ledger, height]) => mayLack(question, ledger, height))
  const cannotTellOfTransfers = ({ silent, about }) => silent && ['status', 'list', 'delivery', 'statement'].includes(about)
  // A source's nodes that lag behind a delivery look like a theft. The audit waits for them, and other readers cannot tell (docs/audit.md, docs/reference/stages.md).
  const awaitsItsSource = (question) =>
    (question.about === 'audit' || cannotTellOfTransfers(question)) &&
    LEDGERS.some((source) => {
      const [own, inbox] = [source, other(source)].map((ledger) => h.chain[ledger][shown.height(question, ledger, question.asked)])
      return own.number < shown.height({ at: question.at }, source, question.asked) && [0, 1, 2].some((lane) => !isConfirmedPrefix(h, inbox, own, lane))
    })
  // So does a shorter branch, until it is as long as the one that it replaced.
  const cut = h.all.filter(({ cutOff }) => cutOff)
  const awaitsRegrowth = (question) =>
    cannotTellOfTransfers(question) &&
    cut.some(({ cutOff, ledger, number }) => {
      const since = question.asked - STALE_MS
      if (!(cutOff <= question.at && h.chain[ledger][number]?.seen > since)) return false
      const source = h.chain[ledger].findLast(({ seen }) => seen <= since) ?? h.chain[ledger][0]
      const inbox = h.chain[other(ledger)].findLast(({ notBefore }) => notBefore <= question.at)
      return [0, 1, 2].some((lane) => !isConfirmedPrefix(h, inbox, source, lane))
    })
  // Only the nodes know a hash that the index lacks, and a client may ask them only so often (docs/api.md).
  const wasSpent = rateWasSpent(h)
  const isInvented = (entry) => h.incident?.txs.includes(entry.tx) && !h.order.has(entry.amount) // It is no transfer, and is left out.
  // So is a true transfer that a thief delivers under another number, or to another recipient.
  const isForged = ({ tx, block, lane, number, amount, recipient }) => {
    const sent = h.outboxes[other(block.ledger)][lane][number - 1]
    return h.incident?.txs.includes(tx) && (sent?.amount !== amount || sent.recipient !== recipient)
  }
  const mustHaveIndexed = (question) =>
    [...h.queuedBy(question.tx), ...h.consumedBy(question.tx).filter((entry) => !isForged(entry))]
      .filter((entry) => !isInvented(entry))
      .some(
        ({ block }) =>
          block.survived &&
          block.seen < question.asked - INDEXED_MS &&
          block.number <= shown.height(question, block.ledger, question.asked - INDEXED_MS) &&
          !mayLack(question, block.ledger, block.number),
      )
  const askedTooMuch = (question) => /node_rate is spent/.test(question.error) && !question.id && !mustHaveIndexed(question) && wasSpent(question)
  return (question) => {
    const { by, through, nodes, ledgers, asked, at, silent } = question
    const key = `${by} ${through} ${nodes} ${ledgers}`
    if (!known.has(key)) known.set(key, spansOf(question))
    if (known.get(key).some(({ from, to, only }) => from <= at && asked <= to && (!only || only(question)))) return true
    if (awaitsItsSource(question) || awaitsRegrowth(question) || askedTooMuch(question)) return true
    if (cannotTellOfTransfers(question) && !knewItFinal(question) && takesForgeryForLag(h, question, outagesOf(h, by))) return true
    const moments = [at, ...Array.from({ length: 1 + STALE_MS / 1000 }, (_, i) => asked - 1000 * i)]
    return (
      Boolean(silent) &&
      ((!knewItFinal(question) && moments.some((moment) => wasTooOld(question, moment))) || (at - asked > INDEXED_MS && lackedMinBlock(question)))
    )
  }
}

export function answersAreGiven(h, broke) {
  const isExplained = explainer(h)
  const all = questions(h).filter(hasGoodMajority)
  const calm = all.filter((question) => !isExplained(question))
  const coresDuring = ({ asked, at }) => {
    const [before, after] = [h.ticks.findLast((each) => each.at <= asked), h.ticks.find((each) => each.at > at)]
    return `(cores: ${usageBetween(before, after)})`
  }
  for (const question of calm) {
    const waited = question.at - question.asked
    if (question.silent) broke('no fault explains its silence', coresDuring(question), briefly(question))
    else if (waited > PATIENCE_MS + (question.minBlock ? MIN_BLOCK_MS : 0))
      broke(`no fault explains a wait of ${waited} ms`, coresDuring(question), briefly(question))
  }
  if (!calm.length) broke('nothing was asked without a fault')
  const waits = calm.flatMap(({ asked, at, minBlock }) => (minBlock ? [] : at - asked)).sort((a, b) => a - b)
  const took = `${waits[waits.length >> 1]} ms at the median and ${waits.at(-1)} at most`
  return `${all.filter(({ silent }) => silent).length} of ${all.length} questions unanswered; ${calm.length} were asked with no such fault, and took ${took}; the recorder stalled ${h.stalls.length} times`
}

const wayOf = ({ by, via, about, unknown, transfers }) =>
  `${via ?? (by.includes('api-') ? 'API' : by)}: ${about}${unknown || transfers?.length === 0 ? ' of nothing' : ''}`

const WAYS = [
  ...['status', 'status of nothing', 'balance', 'quote', 'audit'].map((about) => `command: ${about}`),
  ...['status', 'status of nothing', 'list', 'list of nothing', 'quote', 'reserves', 'health'].map((about) => `API: ${about}`),
  ...['status', 'status of nothing', 'balance', 'quote'].map((about) => `SDK: ${about}`),
]

/** Requires an answer to every kind of question, from its asking to its end within each span. */
function answeredWithin(h, spans, broke) {
  if (!spans.length) broke('it never came to that')
  const all = questions(h).filter(({ silent }) => !silent)
  const counts = spans.map(({ began, ended }) => {
    const answers = all.filter(({ asked, at }) => asked >= began && at <= ended)
    const missing = WAYS.filter((way) => !answers.map(wayOf).includes(way))
    if (missing.length) broke('there was no answer from', missing, { began, ended })
    return answers.length
  })
  return `${counts.join(' and ')} answers in ${WAYS.length} ways`
}

/** This does not depend on the machine's speed: no block comes until the answers have. */
export function noReadWaitsForABlock(h, broke) {
  for (const { began, ended } of h.standstills) if (h.all.some(({ stamp, seen }) => stamp > began && seen < ended)) broke('a block was made', { began, ended })
  return answeredWithin(h, h.standstills, broke)
}

export const noReadNeedsASigner = (h, broke) => answeredWithin(h, h.sieges, broke)
