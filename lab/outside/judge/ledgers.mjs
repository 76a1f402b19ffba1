// The promises of docs/ledgers.md, held against what every node answered.
import { byLedger } from '../play/wire.mjs'
import { accepted, index } from './history.mjs'

const RESUME_LIMIT_MS = 5000
/** Nothing can be judged between a freeze's signal and the moment when it is seen to hold, so that time must be short. */
const UNJUDGED_LIMIT_MS = 1000

const RESTARTS = ['kill', 'wipe', 'restore', 'overwrite']

/** Returns a function that gives, for a moment, what `arrange` makes of the heads that no shorter branch had given up by then. */
export function ofLastingHeads(h, arrange) {
  const cuts = [0, ...new Set(h.all.map(({ cutOff }) => cutOff).filter(Boolean))].sort((a, b) => a - b)
  const arranged = cuts.map((cut) => arrange(h.heads.filter(({ hash }) => !(h.blocks.get(hash)?.cutOff <= cut))))
  return (moment) => arranged[cuts.findLastIndex((cut) => cut <= moment)]
}

/** The highest block in any of `heads` by a moment. It stays reached, unless a shorter branch gives it up. */
export const heightBy = (heads, moment) => heads.reduce((most, { at, number }) => (at <= moment && number > most ? number : most), 0)

/** The restarts of a process that had been made by a moment. */
export const restartsBy = (h, name, moment) =>
  h.faults.filter(({ verb, targets, undone }) => RESTARTS.includes(verb) && targets.includes(name) && undone <= moment)

/** For each fault, the height that each ledger was known to have by one of its moments, and still had at a later time. */
export function heightsAt(h, moment) {
  return ofLastingHeads(h, (lasting) => {
    const heads = index(lasting, ({ ledger }) => ledger)
    return new Map(h.faults.map((fault) => [fault, byLedger((ledger) => heightBy(heads(ledger), fault[moment]))]))
  })
}

/** The least heights that a node may answer from: what it has shown, and what anyone had when it started. */
function floors(h) {
  const [ofNode, atStart] = [ofLastingHeads(h, (heads) => index(heads, ({ node }) => node)), heightsAt(h, 'undone')]
  return {
    shown: (node, { asked, at }) => heightBy(ofNode(at)(node), asked - 1),
    atStart: (node, ledger, { asked, at }) =>
      Math.max(
        0,
        ...restartsBy(h, node, at)
          .filter(({ down }) => down <= asked)
          .map((fault) => atStart(at).get(fault)[ledger]),
      ),
  }
}

export function noTransactionLost(h, broke) {
  const taken = h.txs.filter(accepted)
  for (const tx of taken) {
    const survived = h.blocksWith(tx.hash).filter((block) => block.survived).length
    if (survived !== (h.dropped.has(tx.hash) ? 0 : 1)) broke(`it is in ${survived} blocks`, tx)
  }
  return `${taken.length} accepted, ${h.dropped.size} dropped by order`
}

export function noBlockLost(h, broke) {
  for (const { ledger, number, hash, survived, orphanedBy } of h.all) {
    if (Boolean(survived) === Boolean(orphanedBy)) broke(survived ? 'an orphan came back' : 'lost without a reorg', { ledger, number, hash })
  }
  for (const { hash, nodes } of Object.values(h.end)) {
    for (const [node, has] of Object.entries(nodes)) if (has !== hash) broke(`${node} ends on another branch`)
  }
  return `${h.all.length} blocks, ${h.all.filter(({ orphanedBy }) => orphanedBy).length} orphaned by order`
}

export function noStaleAnswer(h, broke) {
  const floor = floors(h)
  const heads = h.heads.filter(({ hash }) => hash)
  for (const head of heads) {
    const { orphanedBy, byReorg } = h.blocks.get(head.hash)
    if (head.number < floor.atStart(head.node, head.ledger, head)) broke('a head from before it started', head)
    // Like any go-ethereum node, it climbs a new branch block by block, but only once.
    const climbing = () => byReorg && !heads.some(({ node, hash, at }) => node === head.node && at < head.asked && h.descends(hash, head))
    if (head.number < floor.shown(head.node, head) && !climbing()) broke('its head went back', head)
    if (restartsBy(h, head.node, head.asked).some(({ undone }) => undone > orphanedBy)) broke('a head orphaned before it started', head)
  }
  for (const receipt of h.receipts) {
    const blocks = h.blocksWith(receipt.tx)
    if (receipt.block && h.blocks.get(receipt.block)?.txs[receipt.tx] !== receipt.succeeded) broke('a false receipt', receipt)
    const settled = blocks.length === 1 && blocks[0].survived && !blocks[0].byReorg
    if (receipt.block || !settled) continue
    const { ledger, number } = blocks[0]
    // If a shorter branch had yet to give up that height, the block did not exist yet, and the node's height was of another.
    if (h.atHeight(`${ledger} ${number}`).some(({ cutOff }) => cutOff > receipt.at)) continue
    if (number <= Math.max(floor.shown(receipt.node, receipt), floor.atStart(receipt.node, ledger, receipt))) broke('a receipt was denied', receipt)
  }
  return `${heads.length} heads, ${h.receipts.length} receipts, ${h.heads.filter(({ error }) => /^-32002/.test(error)).length} refusals while catching up`
}

export function blocksResume(h, broke) {
  const gaps = h.faults
    .filter(({ ledger, targets }) => ledger && targets.length === 1)
    .map((fault) => {
      const next = Math.min(...h.all.filter(({ ledger, stamp }) => ledger === fault.ledger && stamp > fault.down).map(({ seen }) => seen))
      // A freeze is timed from the signal, so that waiting for the process to stop gives the ledger no more time.
      const gap = next - (fault.verb === 'freeze' ? fault.began : fault.down)
      // Blocks that are further apart than a second may have that much more to wait for their slot.
      if (gap > RESUME_LIMIT_MS + 1000 * (h.ledgers[fault.ledger].blockSeconds - 1)) broke(`it took ${gap} ms`, fault)
      return gap
    })
  return `${gaps.length} losses, at worst ${(Math.max(...gaps) / 1000).toFixed(1)} s`
}

export function minorityDoesNothing(h, broke) {
  const outages = h.faults.filter(({ ledger, targets }) => ledger && targets.length > 1)
  for (const { ledger, down, undone } of outages) {
    for (const block of h.all) if (block.ledger === ledger && block.stamp > down && block.seen < undone) broke('a block was made', block.hash)
    for (const tx of h.txs) if (tx.ledger === ledger && tx.answers[0].asked > down && accepted(tx)?.at < undone) broke('it was accepted', tx)
  }
  const freezes = outages.filter(({ verb }) => verb === 'freeze')
  for (const fault of freezes) if (fault.down - fault.began > UNJUDGED_LIMIT_MS) broke('the start of a freeze went unjudged', fault)
  return `${outages.length} outages; a freeze took hold within ${Math.max(...freezes.map(({ began, down }) => down - began))} ms`
}
