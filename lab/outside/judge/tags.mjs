// Under a finality tag, the true one counts, whatever a minority of the nodes says (docs/api.md, docs/deploying.md).
import { DIRECTION, LEDGERS } from '../play/wire.mjs'
import { STALE_MS } from './answers.mjs'
import { KINDS } from './history.mjs'

const [LATE_MS, STALLED_MS] = [30_000, 60_000]
const RETIRED = 3

/** Each of the successor's entries from a ledger: when it got the tag, and its first delivery. */
function waits(h, ledger) {
  const opened = h.chain[ledger].find(({ phase }) => phase === RETIRED).number
  return h
    .events('Queued')
    .filter(({ block }) => block.ledger === ledger && block.survived && block.number >= opened)
    .map(({ kind, amount, block }) => ({
      amount,
      final: h.tags.find((tag) => tag.ledger === ledger && tag.number >= block.number)?.at ?? Infinity,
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
    for (const answer of h.move.healths) {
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
