// The API's health, and what a payment by the command says (docs/api.md, docs/client.md), held against what the ledgers had by then.
import { DIRECTION, LEDGERS, other } from '../play/wire.mjs'
import { branchesOf } from './branches.mjs'
import { finalAt } from './history.mjs'

/** Nodes do not get a block at the same moment, and a reader may take this long to notice that a fault has ended. */
export const STALE_MS = 5000
const [LATE_MS, STALLED_MS] = [30_000, 60_000]
const HEALTHS = ['ok', 'degraded', 'stalled', 'paused']

/** The moments at which a claim about time may have been true: around the question, or while the blocks that it names were the newest. */
export function spanOf(h, { asked, at, asOf }) {
  const passed = asOf ? LEDGERS.map((ledger) => h.reached(ledger, asOf[ledger] + 1, at).notBefore) : []
  return { from: Math.min(asked - STALE_MS, ...passed), to: at }
}

export const stood = (block, { from, to }) => block.notBefore <= to && !(block.orphanedBy < from)
export const stoodThroughout = (block, { from }) => block.survived && block.seen < from

function lacksRoom(h, { ledger, cursors, allowance: { dailyRoom, burstRoom } }, lane) {
  return h.outboxes[other(ledger)][lane][cursors[lane].count]?.amount > Math.min(dailyRoom[lane], burstRoom[lane])
}

/** The blocks of the minute up to a head, newest first, each with its parent. */
function lastMinute(h, head) {
  const steps = []
  for (let block = head, parent; block.stamp >= head.stamp - STALLED_MS; block = parent) {
    parent = h.blocks.get(block.parent)
    if (!parent?.allowance) break
    steps.push({ block, parent })
  }
  return steps
}

/** Whether a cap explains a lane's wait at a block of the destination (docs/api.md). A half-spent burst cap sets the pace only of a lane that has lately moved or lacked room. */
function isCapped(h, head, lane) {
  if (lacksRoom(h, head, lane)) return true
  const movedOrLacked = ({ block, parent }) => lacksRoom(h, block, lane) || block.cursors[lane].count !== parent.cursors[lane].count
  return head.allowance.burstRoom[0] < head.allowance.limits.burst / 2 && lastMinute(h, head).some(movedOrLacked)
}

/** The stamp of the block that ended a cap's hold on a lane, if that was in the minute before a head. */
const freedAt = (h, head, lane) => lastMinute(h, head).find(({ parent }) => isCapped(h, parent, lane))?.block.stamp ?? -Infinity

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
  const least = (lanes, until = span.from) => until - Math.min(...finalities(Math.max, lanes).map(({ seen }) => seen))
  // Only the destination's own blocks can show a stall, since nodes that lag look the same by the clock.
  const shown = Math.min(span.from, branchesOf(h, answer)?.[other(source)].stamp ?? Infinity)
  const most = (lanes) => span.to - Math.min(...finalities(Math.min, lanes).map(({ notBefore }) => notBefore))
  const uncapped = (quantifier) => [0, 1, 2].filter((lane) => heads[quantifier]((head) => !isCapped(h, head, lane)))
  const withRoom = (lane) => Math.min(least([lane], shown), ...heads.map((head) => shown - freedAt(h, head, lane)))
  return { least: least([0, 1, 2]), unexplained: { least: Math.max(...uncapped('every').map(withRoom)), most: most(uncapped('some')) } }
}

export function healthIsTrue(h, broke) {
  const said = {}
  for (const answer of h.healths) {
    const at = branchesOf(h, answer)
    const paused = at && LEDGERS.some((ledger) => at[ledger].paused)
    const worst = HEALTHS[Math.max(...LEDGERS.map((source) => HEALTHS.indexOf(answer[DIRECTION[source]].health)))]
    if (answer.health !== worst) broke('it is not the health of the direction that is worse off', answer)
    if (at && paused !== (answer.health === 'paused')) broke(`the bridge was ${paused ? '' : 'not '}paused`, answer)
    if (answer.behind && answer.health === 'ok') broke('it is behind', answer)
    for (const source of LEDGERS) {
      const [{ health, reason }, { least, unexplained }] = [
        answer[DIRECTION[source]],
        oldestWait(h, source, answer.behind ? { ...answer, asOf: undefined } : answer),
      ]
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
    const { stage, source, as_of: asOf } = command.json
    // A payment whose stage cannot be told claims only its own block.
    const isNamed = (block) => (stage ? branchesOf(h, { asOf })?.has(block) : block.number === source.block && stood(block, spanOf(h, command)))
    const paid = h.taken(command.amount).some(({ tx, block }) => tx === source.hash && isNamed(block))
    if (!paid) broke('that transaction had not paid by the blocks that it names', command)
  }
  for (const command of h.commands.filter(({ code }) => code > 1)) broke('a sound order was refused', command)
  return `${done.length} runs for ${new Set(done.map(({ amount }) => amount)).size} payments`
}
