// Under a finality tag, the true one counts, whatever a minority of the nodes says (docs/api.md, docs/deploying.md).

import { DIRECTION, LEDGERS, other } from '../play/wire.mjs'
import { STALE_MS } from './answers.mjs'
import { withBranches } from './branches.mjs'
import { KINDS } from './history.mjs'
import { deliveredInTime } from './money.mjs'
import { UNDER_WAY_MS } from './sieges.mjs'
import { legsOf } from './statuses.mjs'

const [LATE_MS, STALLED_MS] = [30_000, 60_000]

const tagged = (h, { ledger, number }) => h.tags.find((tag) => tag.ledger === ledger && tag.number >= number)?.at ?? Infinity

/** The reorg makes the releases of 34 blocks that late, so the clock stops at the first delivery. What the outage of the coordinators catches is not timed. */
export function tagIsAwaited(h, broke) {
  if (!h.reorgs.some(({ orphaned, dropped }) => orphaned.length > 32 && dropped.length)) broke('no reorg was deeper than the lanes')
  const outage = h.faults.findLast(({ targets }) => targets.join() === 'coordinator-1,coordinator-2')
  const from = (order) => tagged(h, h.taking(order).block)
  return deliveredInTime(
    h,
    broke,
    (order) => from(order) < outage.began - UNDER_WAY_MS || from(order) > outage.undone,
    from,
    () => true,
  )
}

/** `statusesAreTrue` holds each stage, and `final`, to the confirmations that the answer gives. This holds those to the true tag. */
export function nothingIsFinalEarly(h, broke) {
  const confirmed = withBranches(h, h.statuses).flatMap(([status]) =>
    (status.transfers ?? [])
      .flatMap(legsOf)
      .flatMap(({ direction, source, destination }) => {
        const ledger = LEDGERS.find((each) => DIRECTION[each] === direction)
        return [
          { ...source, ledger },
          { ...destination, ledger: other(ledger) },
        ]
      })
      .filter((tx) => tx.confirmations?.have >= tx.confirmations?.need && tx.block)
      .map((tx) => [status, tx]),
  )
  for (const [status, { ledger, block }] of confirmed) if (tagged(h, { ledger, number: block }) > status.at) broke('it was still waiting for its tag', status)
  if (new Set(confirmed.map(([{ by }]) => by)).size < 3) broke('the command and both replicas did not all call a block final')
  return `${confirmed.length} blocks were called final`
}

/** Each entry from a ledger: when it got the tag, and its first delivery. */
function waits(h, ledger) {
  return h
    .events('Queued')
    .filter(({ block }) => block.ledger === ledger && block.survived)
    .map(({ kind, amount, block }) => ({
      amount,
      final: tagged(h, block),
      delivery: h.delivered(`${KINDS[kind]} ${amount}`)[0]?.block,
    }))
}

export function hastyTagsMoveNothing(h, broke) {
  const all = LEDGERS.flatMap((ledger) => waits(h, ledger))
  for (const { amount, final, delivery } of all) if (delivery?.seen < final) broke('it was delivered before its block had the true tag', { amount })
  if (!h.tags.some((tag, i) => tag.at - h.tags[i - 1]?.at > STALLED_MS)) broke('the tag did not stop for a minute')
  return `${all.length} entries`
}

export function healthFollowsTheTag(h, broke) {
  const said = {}
  for (const ledger of LEDGERS) {
    const entries = waits(h, ledger)
    for (const answer of h.healths.filter(({ asked }) => asked > h.haste.began)) {
      const { asked, at, [DIRECTION[ledger]]: verdict } = answer
      const least = asked - STALE_MS - Math.min(...entries.filter(({ delivery }) => !(delivery?.notBefore <= at)).map(({ final }) => final))
      const most = at - Math.min(...entries.filter(({ delivery }) => !(delivery?.seen < asked - STALE_MS)).map(({ final }) => final))
      if (verdict.health === 'ok' && least > LATE_MS) broke(`a transfer from ${ledger} had waited ${least} ms`, answer)
      if (verdict.health === 'degraded' && least > STALLED_MS && verdict.reason !== 'stale') broke(`${ledger} had stalled`, answer)
      if (verdict.health === 'stalled' && most < STALLED_MS) broke(`no transfer from ${ledger} had waited a minute`, answer)
      if (verdict.reason === 'delivery' && most < LATE_MS) broke(`no transfer from ${ledger} was late`, answer)
      const words = `${verdict.health} ${verdict.reason ?? ''}`.trim()
      said[words] = (said[words] ?? 0) + 1
    }
  }
  if (!said.ok) broke('it was never ok')
  return Object.entries(said)
    .map(([words, count]) => `${count} ${words}`)
    .join(', ')
}
