// The two ledgers as they were at the blocks that an answer names, on whichever branches those are.
import { fold, LEDGERS, other } from '../play/wire.mjs'
import { finalAt } from './history.mjs'

/** Whether `block` is `head` or one of its ancestors. */
export function isOn(h, block, head) {
  let each = head
  while (each && !each.survived && each.number > block.number) each = h.blocks.get(each.parent)
  return each === block || Boolean(each?.survived && block.survived && block.number <= each.number)
}

/** A lane's running hash after `count` entries, on the branch of `head`. */
function hashAt(h, head, lane, count) {
  if (count === head.outbox[lane].count) return head.outbox[lane].hash
  if (count === 0) return h.chain[head.ledger][0].outbox[lane].hash
  const { block } = h.queuedAs(`${head.ledger} ${lane} ${count}`).find((entry) => isOn(h, entry.block, head))
  if (count === block.outbox[lane].count) return block.outbox[lane].hash
  const entries = () => block.events.filter((event) => event.name === 'Queued' && event.lane === lane && event.number <= count)
  block.hashes ??= {}
  block.hashes[`${lane} ${count}`] ??= fold(h.blocks.get(block.parent).outbox[lane], entries()).hash
  return block.hashes[`${lane} ${count}`]
}

/** Whether what an inbox had consumed of a lane, at one block, is a prefix of the other ledger's outbox at another. */
export function isPrefix(h, { cursors }, source, lane) {
  const { count, hash } = cursors[lane]
  return count <= source.outbox[lane].count && hashAt(h, source, lane, count) === hash
}

/** Whether it is a prefix of what the outbox had confirmed. */
export function isConfirmedPrefix(h, inbox, source, lane) {
  if (!isPrefix(h, inbox, source, lane)) return false
  const last = h.queuedAs(`${source.ledger} ${lane} ${inbox.cursors[lane].count}`).find(({ block }) => isOn(h, block, source))
  return !last || finalAt(last.block, lane) <= source.number
}

/** Gives undefined unless the answer names, by its hash, a true block of each of `ledgers`. */
export function branchesOf(h, { asOf, by, at }, ledgers = LEDGERS) {
  const heads = Object.fromEntries(ledgers.map((ledger) => [ledger, h.blocks.get(asOf?.[`${ledger}_hash`])]))
  if (ledgers.some((ledger) => heads[ledger]?.ledger !== ledger)) return undefined
  return {
    ...heads,
    answeredAt: at,
    isOfReplica: by?.includes('api-'),
    /** Whether a block is on these branches. */
    has: (block) => block.ledger in heads && isOn(h, block, heads[block.ledger]),
    fits: (source, lane) => isPrefix(h, heads[other(source)], heads[source], lane),
  }
}

export const lastBranches = (h) => branchesOf(h, { asOf: { ashgrove_hash: h.end.ashgrove.hash, brindle_hash: h.end.brindle.hash } })

/** Each of `answers` that names true blocks, with their branches. The others are a breach of `blocksAreNamed`. */
export const withBranches = (h, answers) => answers.map((answer) => [answer, branchesOf(h, answer, answer.ledgers)]).filter(([, branches]) => branches)
