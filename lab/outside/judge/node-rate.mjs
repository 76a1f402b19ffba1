// What the recorder's own questions have cost of a replica's `node_rate`, by the table in docs/running-the-api.md. The recorder is one client.
import { index } from './history.mjs'
import { isReplica, questions } from './readers.mjs'

const NODE_RATE = 50
const [HASH, RECEIPT, REFERENCE, STATEMENT] = [1, 3, 2, 4]
/** Looking for one end of a period takes up to three blocks of each ledger, at 2 each. */
const SEARCH = 12

/** What one client's look-ups may cost in so many seconds. Quotes keep a fifth of each burst, and other clients half of the shared one. */
const allowedIn = (seconds) => Math.min(0.8 * NODE_RATE + (seconds * NODE_RATE) / 2, 0.6 * NODE_RATE + seconds * NODE_RATE)

/** The ends of a statement's period whose blocks a replica has to look for, since it was wiped after them and has had to catch up. */
function searchesOf(h, { by, asked, query }) {
  const wipes = h.faults.filter(({ verb, targets, began }) => verb === 'wipe' && targets.includes(by) && began < asked)
  return [query.from, query.to].filter((end) => wipes.some(({ began }) => Date.parse(end) < began)).length
}

/** The most that a question can have cost. A refusal costs nothing, so no refusal excuses the next. */
function costOf(h, question) {
  const { about, tx, id, unknown, silent, transfers = [] } = question
  if (silent) return 0
  if (about === 'statement') return STATEMENT + SEARCH * searchesOf(h, question)
  if (unknown) return id ? 0 : HASH + (h.tx.has(tx) || h.blocksWith(tx).length ? RECEIPT : 0)
  const unsent = transfers.filter(({ stage }) => ['pending', 'failed', 'reorged'].includes(stage))
  return new Set(unsent.map(({ source }) => source?.hash)).size * (about === 'list' ? RECEIPT : HASH + RECEIPT)
}

/** Returns a function that says whether the questions before a look-up can have left no room for it. */
export function rateWasSpent(h) {
  const pages = h.selections.flatMap((selection) => selection.pages.map((page) => ({ ...page, about: 'list' })))
  const charges = [
    ...[...questions(h).filter(isReplica), ...pages].map((each) => ({ by: each.by, asked: each.asked, at: each.at, cost: costOf(h, each) })),
    ...(h.references ?? []).map(({ by, asked, at, state }) => ({ by, asked, at, cost: state ? REFERENCE : 0 })),
  ]
  const newestFirst = index(
    charges.filter(({ cost }) => cost).sort((a, b) => b.at - a.at),
    ({ by }) => by,
  )
  return (question) => {
    let spent = HASH + RECEIPT
    return newestFirst(question.by).some(({ asked, at, cost }) => {
      if (asked <= question.at) spent += cost
      return spent > allowedIn(Math.max(0, question.asked - at) / 1000)
    })
  }
}
