// What is promised when keys are stolen, or a reorg is too deep: SECURITY.md, docs/monitor.md, docs/audit.md and the recovery runbook.
import { LEDGERS, other, UNIT } from '../play/wire.mjs'
import { isPrefix } from './branches.mjs'
import { index, sum } from './history.mjs'
import { amountOf } from './statuses.mjs'

/** The larger skew, a source block after it, and two blocks for the pause. */
export const PAUSE_LIMIT_MS = 5000

export function cheatsGetNowhere(h, broke) {
  for (const attempt of h.tricks) if (attempt.passed !== (attempt.trick === 'honest')) broke('a batch', attempt)
  const tried = new Set(h.tricks.map(({ ledger, trick }) => `${ledger} ${trick}`))
  if (tried.size < 20 || Object.keys(h.lies).length < 8) broke('not every trick and lie was tried', [...tried], h.lies)
  const sent = h.txs.filter(({ functionName }) => functionName === 'deliver')
  const landed = sent.filter(({ hash }) => h.blocksWith(hash).some(({ survived, txs }) => survived && txs[hash]))
  return `${h.tricks.filter(({ passed }) => !passed).length} tricks refused, ${landed.length} of its ${sent.length} transactions taken, ${sum(Object.values(h.lies))} false replies`
}

const pausedBlocks = (h, ledger) => h.chain[ledger].filter(({ paused }) => paused)
const forged = (h) => h.consumed.filter(({ tx, block }) => block.survived && h.incident.txs.includes(tx))
const lost = (h) => sum(h.loot.filter(({ block }) => block.survived).map(({ amount }) => amount))

/**
 * docs/monitor.md calls it a deep reorg only if lost entries had been consumed. If none stood so at the reorg, their later deliveries
 * are forgeries, whose transactions this returns.
 */
function deliveredOnlyAfterReorg(h) {
  const { began } = h.incident
  const astray = h.consumed.filter(({ block, lane }) => block.ledger === 'brindle' && !block.epoch && !isPrefix(h, block, h.chain.ashgrove.at(-1), lane))
  return astray.some(({ block }) => block.seen < began && !(block.orphanedBy < began)) ? [] : astray.map(({ tx }) => tx)
}

export function monitorPauses(h, broke) {
  const { began, txs } = h.incident
  const delays = LEDGERS.map((ledger) => {
    const blocks = pausedBlocks(h, ledger)
    if (txs.length && !forged(h).some(({ block }) => block.ledger === ledger)) broke(`${ledger} was not robbed`)
    if (!(blocks[0]?.stamp > began - 1000 && blocks[0].stamp <= began + PAUSE_LIMIT_MS))
      broke(`${ledger} was paused at ${blocks[0]?.stamp}, for what the monitor could see at ${began}`)
    if (blocks.at(-1)?.number !== blocks[0]?.number + blocks.length - 1) broke(`${ledger} was paused more than once`)
    return `${ledger} ${((blocks[0]?.seen - began) / 1000).toFixed(1)} s`
  })
  const incidents = h.alerts.filter(({ alert }) => alert === 'incident')
  const late = txs.length ? [] : deliveredOnlyAfterReorg(h)
  const namesReorg = (text) => /^DEEP.REORG/.test(text) || (text.startsWith('FORGERY') && late.some((tx) => text.includes(tx)))
  const namesIt = (text = '') => (txs.length ? txs.some((tx) => text.includes(tx)) : namesReorg(text))
  if (!incidents.some(({ evidence }) => namesIt(evidence))) broke('no alert named it')
  if (!h.incident.evidence.some(namesIt)) broke('no evidence named it')
  if (!incidents.at(-1)?.resolved) broke('the alert never ended')
  return `${delays.join(' and ')} after it could see it; ${incidents.length} alerts`
}

export function pauseStopsEverything(h, broke) {
  const tries = { during: 0, after: 0 }
  for (const ledger of LEDGERS) {
    const blocks = pausedBlocks(h, ledger)
    for (const { number, events } of blocks.slice(1)) {
      if (events.some(({ name }) => name === 'Queued' || name === 'Delivered')) broke(`something moved in ${ledger} ${number}`)
    }
    for (const { number, txs, paused } of h.chain[ledger].slice(blocks[0].number + 1)) {
      for (const tx of h.incident.txs.filter((hash) => hash in txs)) {
        tries[paused ? 'during' : 'after']++
        if (txs[tx]) broke(`the thief succeeded in ${ledger} ${number}`)
      }
    }
  }
  if (!h.incident.txs.length) return `${LEDGERS.flatMap((ledger) => pausedBlocks(h, ledger)).length} blocks`
  if (!tries.during || !tries.after) broke('the thief gave up', tries)
  return `${tries.during} forgeries during it, ${tries.after} after it`
}

export function signersHaltAndReturn(h, broke) {
  const repaired = pausedBlocks(h, 'brindle').at(-1).stamp
  for (const signer of Object.keys(h.signers)) {
    const pages = h.pages.filter((page) => page.signer === signer && page.ledger === 'ashgrove')
    const halted = pages.filter(({ state }) => state === 'halted')
    if (!(halted[0]?.at > h.incident.began - 1000)) broke(`${signer} did not halt, or did so before the reorg`)
    const whileHalted = pages.filter(({ asked, at }) => asked > halted[0]?.at && at < h.incident.paidInAt)
    if (whileHalted.some(({ state, totals, laneCounts }) => state === 'signing' || totals.length || laneCounts.flat().length))
      broke(`${signer} signed before the repair`)
    if (!pages.some(({ state, totals, at }) => state === 'signing' && totals.length && at > repaired)) broke(`${signer} never signed again`)
  }
  return `${h.pages.filter(({ state }) => state === 'halted').length} pages said "halted"`
}

export function auditNamesIt(h, broke) {
  const { code, json } = h.incident.audit
  if (code === 0 || json.sound) broke('it found a robbed bridge sound')
  // A deposit that is not on the final chain backs neither its own delivery nor the refund that a skip led to.
  // A refund that the pause held back is voided by the repair instead, and `endedOnce` fails if it is paid.
  const beforePause = ({ ledger, number }) => number <= pausedBlocks(h, ledger)[0].number
  const wasPaid = ({ amount, tx }) => [...h.loot, ...h.credited(amount)].some((move) => move.tx === tx && move.amount === amount && move.block.survived)
  const hasNoDeposit = (entry) => !h.taking(entry) && (entry.kind === 'deposit' || (entry.kind === 'refund' && beforePause(entry.block) && wasPaid(entry)))
  // What the thief carried out truly, though under another number, settled something that was due.
  const unbacked = h.consumed.filter(
    ({ amount, tx, block, kind }) =>
      block.survived && (h.incident.txs.includes(tx) ? !h.credited(amount).some((credit) => credit.tx === tx) : hasNoDeposit({ kind, amount, tx, block })),
  )
  const named = index(
    json.faults.filter(({ kind }) => kind === 'unbacked'),
    ({ ledger, transfer }) => `${ledger} ${transfer.kind} ${transfer.lane} ${transfer.number} ${amountOf(transfer)}`,
  )
  for (const { block, kind, lane, number, amount } of unbacked) {
    if (named(`${block.ledger} ${kind} ${lane} ${number} ${amount}`).length !== 1)
      broke('it did not name', { ledger: block.ledger, kind, lane, number, amount })
  }
  if (json.faults.filter(({ kind }) => kind === 'unbacked').length !== unbacked.length) broke('it named others too', json.faults)
  if (h.incident.paidIn !== lost(h)) broke(`its shortfall is ${h.incident.paidIn}, and the loss ${lost(h)}`)
  for (const { json: later } of [h.incident.repairedAudit, h.audits.at(-1)]) {
    if (!later?.sound || !later.history.length) broke('after the repair it is not sound, with a history', later)
  }
  return `${unbacked.length} unbacked entries, and a loss of ${lost(h) / UNIT}`
}

const deliveredAs = (h, amount, tx) => ['deposit', 'burn'].flatMap((kind) => h.delivered(`${kind} ${amount}`)).filter((entry) => entry.tx === tx)
const isRenumbered =
  (h) =>
  ({ block, lane, number, amount }) =>
    h.outboxes[other(block.ledger)][lane][number - 1]?.amount !== amount

export function runbookRestores(h, broke) {
  const { earlyResume, check, unbackedRepair } = h.incident.steps
  if (earlyResume.code === 0 || !/audit|fault|sound/.test(earlyResume.stderr)) broke('it did not refuse to resume unrepaired', earlyResume)
  if (check.code !== 0) broke('the scheduled repair is not the plan', check)
  if (unbackedRepair.code === 0 || !unbackedRepair.stderr.includes(`send ${lost(h) / UNIT} `)) broke('it did not ask for the backing first', unbackedRepair)
  const [vault, minter] = LEDGERS.map((ledger) => h.chain[ledger].at(-1))
  if (vault.held - vault.owed !== minter.held) broke('at the end', { backing: vault.held - vault.owed, supply: minter.held })
  const resumed = Math.min(...LEDGERS.map((ledger) => pausedBlocks(h, ledger).at(-1).stamp))
  const sentBefore = (order) => h.taking(order)?.block.stamp < resumed
  const across = h.credits.filter(({ amount, block }) => block.survived && block.stamp > resumed && sentBefore(h.order.get(amount) ?? {}))
  const early = h.credits.filter(({ amount, tx, block }) => block.survived && deliveredAs(h, amount, tx).some(isRenumbered(h)))
  if (!across.length || !early.length) broke('no transfer was caught up in it')
  return `${across.length} transfers waited through it, and ${early.length} had been carried out under another number`
}

/** A refusal counts only if the bridge was running and the order unpaid. `endedOnce` requires that each is paid once it is signed again. */
export function repairEndsOrders(h, broke) {
  const refused = { ashgrove: 0, brindle: 0 }
  for (const { amount, tx } of h.staleOrders) {
    const [blocks, paid] = [h.blocksWith(tx), h.taking(h.order.get(amount))]
    if (blocks.some(({ txs }) => txs[tx])) broke('an order from before the repair passed', { amount, tx })
    const block = blocks.find(({ survived, paused }) => survived && !paused)
    if (block && paid?.block.number >= block.number) refused[block.ledger]++
  }
  for (const ledger of LEDGERS) if (!refused[ledger]) broke(`no unpaid order from before the repair was tried on ${ledger}`)
  return `${h.staleOrders.length} orders, of which ${refused.ashgrove} deposits and ${refused.brindle} burns were unpaid`
}

/** No two orders have the same amount, so a voided one has exactly one equal entry, and its outcome is never `unknown`. */
function isTrueOfVoid(h, transfer) {
  const order = h.order.get(amountOf(transfer))
  const outcome = !h.isRefused(order) ? 'paid' : order.ledger === 'ashgrove' ? 'refunded' : 'owed'
  const isEarlier = ({ block, tx }) => block.survived && block.number <= pausedBlocks(h, block.ledger)[0].number && tx === transfer.void.tx
  return transfer.void?.outcome === outcome && h.delivered(`${transfer.kind} ${order.amount}`).some(isEarlier)
}

/** `statusesAreTrue` holds each stage to its blocks. This adds who got the money of a voided transfer. */
export function voidsAreExplained(h, broke) {
  const voided = h.statuses.flatMap((status) => (status.transfers ?? []).flatMap((transfer) => (transfer.stage === 'voided' ? [[status, transfer]] : [])))
  for (const [status, transfer] of voided) if (!isTrueOfVoid(h, transfer)) broke('that is not how it had been carried out', status)
  if (!voided.length) broke('nobody was told of a voided transfer')
  return `${voided.length} voided`
}

/** Whether each was true is judged by `statusesAreTrue`. */
export function holdIsTold(h, broke) {
  const held = h.statuses.filter(({ transfers }) => transfers?.some(({ stage }) => stage === 'held'))
  const readers = new Set(held.map(({ by, via }) => via ?? by))
  if (readers.size < 4) broke('the command, the SDK and both replicas did not all say "held"', [...readers])
  return `${held.length} answers`
}
