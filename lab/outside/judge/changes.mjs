// What is promised of references, of scheduled changes and new settings, of a flood, and of a stall.

import { LEDGERS, UNIT } from '../play/wire.mjs'
import { STALE_MS, spanOf, stood } from './answers.mjs'
import { withBranches } from './branches.mjs'
import { finalAt } from './history.mjs'
import { deliveredInTime } from './money.mjs'

/** A replica that has not read the scheduled changes for this long must answer 503. */
const GOVERNANCE_AGE_MS = 30_000
const outageOf = (h, targets) => h.faults.findLast((fault) => fault.targets.join(' ') === targets)

export function referencesPayOnce(h, broke) {
  const orders = h.orders.filter(({ form }) => form === 'raced')
  for (const order of orders) {
    const payments = h.taken(order.amount).filter(({ block }) => block.survived)
    if (payments.length !== 1) broke(`it was paid ${payments.length} times`, order)
  }
  const answered = h.races.filter(({ tx }) => tx)
  for (const race of answered) {
    if (!h.taken(race.amount).some(({ tx, block }) => tx === race.tx && stood(block, spanOf(h, race)))) broke('that transaction had not paid', race)
  }
  if (new Set(answered.map(({ ledger, way }) => ledger + way)).size < 8) broke('not every way of sending got an answer on both ledgers')
  return `${orders.length} references, sent ${h.races.length} times, with ${h.races.length - answered.length} errors`
}

const usesOf = (h, name, { ledger, owner, ref }) =>
  h.events(name).filter((event) => event.ref === ref && event.owner === owner && event.block.ledger === ledger)

/** Who was paid is the tokens' word. A cancellation, a `CancelledError` and a `ConflictError` are final, so each must be true of the end of the run. */
export function contestsHaveOneWinner(h, broke) {
  const endings = {}
  for (const contest of h.contests) {
    const { ledger, attempts } = contest
    const payments = [...new Set(attempts.map(({ amount }) => amount))].flatMap(h.taken).filter(({ block }) => block.survived)
    const isCancelled = usesOf(h, 'Cancelled', contest).some(({ block }) => block.survived)
    if (payments.length + isCancelled !== 1) broke(`it was paid ${payments.length} times, and ${isCancelled ? '' : 'not '}cancelled`, contest)
    for (const attempt of attempts) {
      const { amount, cancels, result, refusal } = attempt
      const [isPaid, due] = [payments[0]?.amount === amount, isCancelled ? 'CancelledError' : 'ConflictError']
      const isLast = attempt === attempts.findLast((each) => each.amount === amount)
      if (cancels) {
        if ((result || isLast) && result?.states[0] !== (isCancelled ? 'cancelled' : 'paid')) broke('that is not how its reference ended', attempt)
      } else if (result && !h.taken(amount).some(({ tx, block }) => tx === result.tx && stood(block, spanOf(h, attempt))))
        broke('that transaction had not paid it', attempt)
      else if ((isLast || /Conflict|Cancelled/.test(refusal)) && refusal !== (isPaid ? undefined : due)) broke('that is not how its order ended', attempt)
    }
    const ending = `${ledger} ${isCancelled ? 'cancelled' : attempts.some(({ cancels }) => cancels) ? 'paid first' : 'in conflict'}`
    endings[ending] = (endings[ending] ?? 0) + 1
  }
  if (Object.keys(endings).length < 6) broke('not every ending came about on both ledgers', endings)
  return Object.entries(endings)
    .sort()
    .map(([ending, count]) => `${ending} ${count}`)
    .join(', ')
}

export function referencesAreTrue(h, broke) {
  const answers = withBranches(h, h.references)
  if (answers.length < h.references.filter(({ state }) => state).length) broke('an answer does not name true blocks')
  for (const [answer, at] of answers) {
    const [paid, cancelled] = ['Queued', 'Cancelled'].map((name) => usesOf(h, name, answer).find(({ block }) => at.has(block)))
    if (answer.state !== (paid ? 'paid' : cancelled ? 'cancelled' : 'unused')) broke('that was not its state', answer)
    const { block } = paid ?? cancelled ?? {}
    if (answer.final && !(block?.survived && finalAt(block, 0) <= at[answer.ledger].number)) broke('it was not final', answer)
  }
  for (const wanted of ['paid', 'cancelled']) if (!answers.some(([{ state, final }]) => final && state === wanted)) broke(`none was ${wanted} for good`)
  return `${answers.length} answers to ${h.references.length} questions`
}

/** The IDs of the changes that were pending after a block, by the events of its branch. */
function pendingAt(h, block) {
  let ids = block.number ? pendingAt(h, h.blocks.get(block.parent)) : []
  for (const { name, id } of block.events.filter(({ id }) => id)) ids = name === 'Scheduled' ? [...ids, id] : ids.filter((each) => each !== id)
  return ids.sort()
}

export function guardianCancels(h, broke) {
  for (const attempt of h.attempts) if (attempt.cancelled ? !/revert/.test(attempt.error) : attempt.error) broke('an attempt to make the change', attempt)
  if (h.attempts.length < 4) broke('the change was not attempted')
  for (const ledger of LEDGERS) {
    const pending = new Map(h.all.filter((block) => block.ledger === ledger).map((block) => [block, pendingAt(h, block).join()]))
    for (const answer of h.governance) {
      const { block, scheduled } = answer[ledger]
      const listed = scheduled
        .map(({ id }) => id)
        .sort()
        .join()
      if (!h.atHeight(`${ledger} ${block}`).some((each) => pending.get(each) === listed)) broke(`these were not pending on ${ledger}`, answer)
      if (h.reached(ledger, block + 1).seen < answer.asked - GOVERNANCE_AGE_MS - STALE_MS) broke(`its list of ${ledger} is old`, answer)
    }
    const isRaise = (change) => change.function === 'setCaps' && change.arguments.includes(`daily=${h.raisedCap} `)
    const told = h.governance.filter((answer) => answer[ledger].scheduled.some(isRaise))
    if (new Set(told.map(({ by }) => by)).size < 2) broke(`not both replicas showed the raise on ${ledger}`)
    if (!h.alerts.some((alert) => alert.alert === 'change_scheduled' && alert.ledger === ledger && /setCaps/.test(alert.evidence)))
      broke(`no alert for ${ledger}`)
    if (h.chain[ledger].some(({ allowance }) => allowance.limits.daily === h.raisedCap * UNIT)) broke(`the cap of ${ledger} was raised`)
  }
  return `${h.governance.length} answers about ${new Set(h.events('Scheduled').map(({ id }) => id)).size} changes`
}

/** The other checks hold every signature, delivery and status to the confirmations of its own block. */
export function settingsChange(h, broke) {
  return LEDGERS.map((ledger) => {
    const [{ confirmations, checkpointSize }, wanted] = [h.chain[ledger].at(-1), h.settings[ledger]]
    if (checkpointSize !== wanted.checkpointSize || confirmations.current.join() !== wanted.confirmations.join()) broke(`${ledger} has other settings`)
    const signing = h.pages.filter((page) => page.ledger !== ledger && page.laneCounts[0][1] - page.laneCounts[0][0] === checkpointSize)
    if (new Set(signing.map(({ signer }) => signer)).size < Object.keys(h.signers).length) broke(`not every signer took up the checkpoint size of ${ledger}`)
    return `${ledger} in block ${confirmations.changedAt}`
  }).join(', ')
}

export function floodIsDelivered(h, broke) {
  const [needed, stall] = [outageOf(h, 'signer-4 signer-5'), outageOf(h, 'coordinator-1 coordinator-2')]
  const flood = h.orders.filter((order) => order.form === 'flood')
  const finality = (order) => h.finality(h.taking(order).block, order.amount)
  if (!flood.length || !flood.every((order) => h.taking(order) && finality(order).notBefore > needed?.down))
    broke('the flood did not all arrive while two signers were out')
  if (!h.distant.every(({ bytes }) => bytes > 0)) broke('the signer was not distant')
  const largest = Math.max(...h.all.map(({ events }) => events.filter(({ name }) => name === 'Queued').length))
  const ofFlood = deliveredInTime(h, broke, ({ form }) => form === 'flood')
  const ofOthers = deliveredInTime(h, broke, (order) => order.form !== 'flood' && finality(order).seen < stall.began - STALE_MS)
  return `${flood.length} in the flood, up to ${largest} in a block, ${ofFlood}; the others ${ofOthers}`
}

/** Whether each answer was true is judged by `healthIsTrue`. */
export function stallIsReported(h, broke) {
  const stalled = h.healths.filter(({ deposits, payouts }) => deposits.health === 'stalled' && payouts.health === 'stalled')
  const recovered = h.healths.filter(({ health, asked }) => health === 'ok' && asked > stalled.at(-1)?.at)
  for (const answers of [stalled, recovered]) if (new Set(answers.map(({ by }) => by)).size < 2) broke('not both replicas said "stalled", and then "ok"')
  // An expected time may have passed, but none is given once the replica itself finds deliveries late.
  const during = ({ by, asked, at }) =>
    stalled.some((answer) => answer.by === by && answer.at < asked) && stalled.some((answer) => answer.by === by && answer.asked > at)
  const waiting = h.statuses.filter((status) => during(status) && status.transfers?.[0].stage === 'ready')
  for (const status of waiting) if (status.transfers[0].expected_at) broke('it expects a time during a stall', status)
  return `${stalled.length} answers, and ${waiting.length} statuses with no expected time`
}
