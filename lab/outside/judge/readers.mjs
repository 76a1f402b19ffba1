// Every question that was put to a replica, the command or the SDK, and what that reader's own nodes had shown by then.
import { LEDGERS } from '../play/wire.mjs'
import { index } from './history.mjs'
import { ofLastingHeads } from './ledgers.mjs'
import { allStatuses } from './statuses.mjs'

/** These lists have a majority of good nodes, so they must do as well as three good ones. */
export const USABLE = ['a cut-off node before two distant ones', 'a hanging node before two good ones', 'a lying node before two distant ones']
export const hasGoodMajority = ({ through }) => !through || USABLE.includes(through)

export const isReplica = ({ by }) => by.includes('api-')

/** The replicas run with the defaults, the commands with the lab's file, and the SDK and an audit without a file with their own defaults. */
export function maxHeadAge(question, ledger) {
  if (isReplica(question)) return { ashgrove: 40_000, brindle: 8000 }[ledger]
  return question.by === 'SDK' || question.flags ? 60_000 : 40_000
}

/** Every question, with what it is `about`, and `silent` set if it got no answer. */
export function questions(h) {
  const all = (list, about, isAnswered) => list.map((question) => ({ about, ...question, silent: !isAnswered(question) }))
  return [
    ...all(allStatuses(h), 'status', ({ transfers, unknown }) => transfers || unknown),
    ...all(h.lookups, 'delivery', ({ found, unknown }) => found || unknown),
    ...all(h.searches, 'list', ({ transfers }) => transfers),
    ...all(h.statements, 'statement', ({ json }) => json),
    ...all(h.balances, 'balance', ({ json }) => json),
    ...all(h.quotes, 'quote', ({ json }) => json),
    ...all(h.audits, 'audit', ({ json }) => json),
    ...all(h.reserves, 'reserves', () => true),
    ...all(h.healths, 'health', () => true),
    ...all(h.silences, undefined, () => false),
  ]
}

/** A question without its answer, which may be long. */
export const briefly = ({ transfers, json, found, first, ...question }) => question

/** The names of the nodes that a reader asks about a ledger. */
export function nodesOf(h, { by, nodes = h.nodesOf?.[by] }, ledger) {
  return nodes?.filter((name) => name?.includes(ledger)) ?? [1, 2, 3].map((n) => `${ledger}/validator-${n}`)
}

/** The last of some heads, which are in the order of their arrival, that had arrived by a moment. */
function lastBy(heads, moment) {
  let [low, high] = [0, heads.length]
  while (low < high) {
    const middle = (low + high) >> 1
    if (heads[middle].at <= moment) low = middle + 1
    else high = middle
  }
  return heads[low - 1]
}

const byNode = (heads) =>
  index(
    heads.filter(({ hash }) => hash),
    ({ node }) => node,
  )
const ofMost = (numbers) => numbers.sort((a, b) => b - a)[Math.floor(numbers.length / 2)] ?? 0

/** What most of a reader's nodes had shown by a moment: a `height` that the ledger still had when it answered, and the `stamp` of their newest block. */
export function shownTo(h) {
  const [lasting, all] = [ofLastingHeads(h, byNode), byNode(h.heads)]
  const most = (question, ledger, read) => ofMost(nodesOf(h, question, ledger).map((node) => read(node) ?? 0))
  return {
    height: (question, ledger, moment) => most(question, ledger, (node) => lastBy(lasting(question.at)(node), moment)?.number),
    stamp: (question, ledger, moment) => most(question, ledger, (node) => h.blocks.get(lastBy(all(node), moment)?.hash)?.stamp),
  }
}

/** The heights in a `min_block`, as pairs of a ledger and a number. */
export const heightsIn = (minBlock = '') =>
  LEDGERS.flatMap((ledger) => {
    const height = minBlock.match(`${ledger}:(\\d+)`)?.[1]
    return height ? [[ledger, Number(height)]] : []
  })
