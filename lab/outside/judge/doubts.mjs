// For how long, and of which lanes, a reader may take a forgery for lag (docs/reference/stages.md, docs/limits.md).
import { LEDGERS } from '../play/wire.mjs'
import { STALE_MS } from './answers.mjs'
import { isPrefix } from './branches.mjs'
import { finalAt } from './history.mjs'
import { isReplica, maxHeadAge } from './readers.mjs'

/** A replica rules out lag once the source has a block from this long after it saw the delivery. */
const OUTLASTED_MS = 90_000
/** A replica holds a block back until the one before it is nearly 8 s old, which is at least this long. */
const LEAST_HOLD_MS = 5000

/** @typedef {import('./history.mjs').History} History */
/** @typedef {{ by: string, asked: number, at: number, tx?: string, error?: string, stderr?: string }} Question */

/**
 * Whether a lane was forged at some moment, and looked as if its source lagged: no confirmed entry disproved that, nor a pause of both ends, nor time.
 * @param {History} h
 * @param {number} lane
 * @param {number} moment
 * @param {(seen: number) => number} endOfDoubt gives the source's last stamp that leaves the doubt, for a delivery that the nodes showed at `seen`
 */
function forgeryLookedLikeLag(h, lane, moment, endOfDoubt) {
  const heads = LEDGERS.map((ledger) => h.chain[ledger].findLast(({ stamp }) => stamp <= moment))
  if (heads.every(({ paused }) => paused)) return false
  return [heads, heads.toReversed()].some(([inbox, source]) => {
    if (isPrefix(h, inbox, source, lane)) return false
    const taken = inbox.cursors[lane].count
    const displaced = h.queuedAs(`${source.ledger} ${lane} ${taken}`).find(({ block }) => block.survived)
    if (displaced && finalAt(displaced.block, lane) <= source.number) return false
    const inDoubt = h.consumedAs(`${inbox.ledger} ${lane} ${Math.min(taken, source.outbox[lane].count + 1)}`)
    return inDoubt.some(({ block }) => block.survived && block.number <= inbox.number && source.stamp <= endOfDoubt(block.seen))
  })
}

/**
 * Whether a replica's other ledger can have run ahead of a forged block that it held back. That ledger waits too, so its own wait must have run out.
 * That wait began with this forgery, or with one just before.
 * @param {History} h
 * @param {Question} question
 */
function canHaveRunAhead(h, question) {
  const holdMs = maxHeadAge(question, 'brindle')
  const forged = h.incident.txs.flatMap((tx) => h.blocksWith(tx).filter(({ txs }) => txs[tx])).map(({ stamp }) => stamp)
  const held = forged.filter((stamp) => stamp > question.asked - holdMs && stamp <= question.at)
  return held.some((stamp) => forged.some((first) => first > stamp - holdMs && first + LEAST_HOLD_MS <= question.at))
}

/**
 * A replica holds back a block that does not fit for as long as its own are fresh, and so meets a forgery and a pause late.
 * At the end of that its other ledger may run ahead in any lane. Otherwise only the forged lane is in doubt.
 * @param {History} h
 * @param {Question} question
 * @param {{ from: number, to: number }[]} outages of the reader, after which it may meet a delivery anew
 */
export function takesForgeryForLag(h, question, outages) {
  const { error, stderr, tx, asked, at } = question
  if (!h.incident || !/delivered transfers that .* confirmed/.test(error ?? stderr)) return false
  if (isReplica(question) && canHaveRunAhead(h, question)) return true
  const lateMs = isReplica(question) ? maxHeadAge(question, 'brindle') : 1000
  const backAt = Math.max(...outages.filter(({ from }) => from <= at).map(({ to }) => to))
  const endOfDoubt = (seen) => (isReplica(question) ? Math.max(seen + lateMs, backAt) + STALE_MS + OUTLASTED_MS : Infinity)
  const moments = [asked - lateMs, ...h.all.map(({ stamp }) => stamp).filter((stamp) => stamp > asked - lateMs && stamp <= at)]
  const entries = [...h.queuedBy(tx), ...h.consumedBy(tx)]
  const lanes = [0, 1, 2].filter((lane) => !tx || entries.some((entry) => entry.lane === lane))
  return moments.some((moment) => lanes.some((lane) => forgeryLookedLikeLag(h, lane, moment, endOfDoubt)))
}
