// What is promised while strangers, odd blocks, an old incident or sheer load stand in the way.
import { STATE_LIES } from '../play/links.mjs'
import { byLedger, LEDGERS, laneOf, other } from '../play/wire.mjs'
import { branchesOf } from './branches.mjs'
import { finalAt, sum } from './history.mjs'
import { deliveredInTime } from './money.mjs'

const LIMIT_MS = 30_000
const ETHEREUMS_GAS_LIMIT = 60_000_000
const PEAK = 300

const finalityOf = (h, order) => h.finality(h.taking(order).block, order.amount)
const inSeconds = (ms) => `${(ms / 1000).toFixed(1)} s`

/** A siege that `bars` releases, as a paused token does, may make them wait until it is over, and no longer than P5 allows after that. */
export function siegesFail(h, broke) {
  if (h.sieges.length < 8 || Object.keys(h.liar.told).length < 3) broke('not every siege was laid', h.liar.told)
  return timeSieges(h, broke)
}

export function falseStateStopsNothing(h, broke) {
  if (!STATE_LIES.every((lie) => h.liar.told[lie] && h.sieges.some(({ what }) => what.endsWith(lie)))) broke('not every lie was told', h.liar.told)
  return timeSieges(h, broke)
}

function timeSieges(h, broke) {
  return h.sieges
    .map(({ what, began, ended, bars }) => {
      const counts = (order) => finalityOf(h, order).notBefore >= began && finalityOf(h, order).notBefore < ended
      const from = (order) => Math.max(finalityOf(h, order).notBefore, bars && order.ledger === 'brindle' ? ended : 0)
      return `${what}: ${deliveredInTime(h, (summary) => broke(`${what}:`, summary), counts, from)}`
    })
    .join('. ')
}

/** A transfer that is final this shortly before delivery is barred may still be under way then. */
export const UNDER_WAY_MS = 5000

/**
 * Times each siege. A transfer that is final during one that `bars` delivery, on the branch that survived, is timed from its end.
 * For one that it caught under way, the clock stops from the moment when delivery was in fact barred.
 */
function timeEach(h, broke, barredAt = ({ began }) => began) {
  const barriers = byLedger((source) => h.sieges.filter(({ bars }) => bars).map((siege) => ({ began: barredAt(siege, other(source)), ended: siege.ended })))
  return h.sieges
    .map(({ what, began, ended, bars }) => {
      const final = (order) => h.chain[order.ledger][finalAt(h.taking(order).block, laneOf(order.amount))]?.notBefore
      const counts = (order) => final(order) >= began && final(order) < ended
      const barred = (order, delivered) => {
        const next = barriers[order.ledger].find((each) => each.began > final(order) && each.began <= Math.min(delivered, final(order) + UNDER_WAY_MS))
        return next ? Math.min(next.ended, delivered) - next.began : 0
      }
      const from = (order, delivered) => (bars ? Math.max(final(order), ended) : final(order) + barred(order, delivered))
      return `${what}: ${deliveredInTime(h, (summary) => broke(`${what}:`, summary), counts, from)}`
    })
    .join('. ')
}

const blocksOf = (h, ledger, { began, ended }) => h.chain[ledger].filter(({ stamp }) => stamp >= began && stamp < ended)

/** The default `max_fee_gwei`. */
const MAX_FEE = 500

/** A siege of `fees` begins by moving the fees. It bars nothing until both coordinators are killed, or the next block will be too dear. */
function stoppedAt(h, siege, destination) {
  const kills = h.faults.filter(({ targets, began }) => targets.join() === 'coordinator-1,coordinator-2' && began >= siege.began && began < siege.ended)
  const dear = blocksOf(h, destination, siege).filter(({ number }) => h.chain[destination][number + 1]?.baseFee > MAX_FEE)
  return Math.min(...kills.map(({ began }) => began), ...dear.map(({ stamp }) => stamp))
}

export function feesStopNothing(h, broke) {
  for (const siege of h.sieges) {
    for (const ledger of LEDGERS) {
      const highest = Math.max(...blocksOf(h, ledger, siege).map(({ baseFee }) => baseFee))
      if (!(highest > 0.9 * siege.fees[ledger])) broke(`the base fee of ${ledger} reached only ${highest} gwei`, siege)
    }
  }
  return timeEach(h, broke, (siege, destination) => stoppedAt(h, siege, destination))
}

export function shorterBranchStopsNothing(h, broke) {
  for (const { ledger, added, orphaned } of h.reorgs.filter(({ added, orphaned }) => added.length < orphaned.length)) {
    const { number, notBefore } = h.blocks.get(added.at(-1))
    const final = h.chain[ledger].findLast((block) => finalAt(block, 0) <= number).outbox[0].count
    if (h.chain[other(ledger)].findLast(({ stamp }) => stamp < notBefore).cursors[0].count >= final) broke('nothing final was waiting', { orphaned })
  }
  return timeEach(h, broke)
}

export function signersAreMissed(h, broke) {
  for (const siege of h.sieges) {
    const told = h.healths.filter(
      ({ asked, at, deposits, payouts }) => asked > siege.began && at < siege.ended && [deposits, payouts].every(({ reason }) => reason === 'quorum'),
    )
    if (new Set(told.map(({ by }) => by)).size < 2) broke('not both replicas gave the reason "quorum"', siege)
  }
  return timeEach(h, broke)
}

export function noLaneStarves(h, broke) {
  if (h.hoggings.length < 2) broke('not both sieges were laid')
  return h.hoggings.map((hogging) => timeHogging(h, (...what) => broke(`${hogging.deliveries} deliveries:`, ...what), hogging)).join('. ')
}

function timeHogging(h, broke, { deliveries, began, ended }) {
  const blocks = h.chain.brindle.filter(({ stamp }) => stamp > began && stamp < ended)
  const bids = blocks.map(({ txs }) =>
    Object.keys(txs)
      .filter((tx) => h.tx.get(tx)?.functionName === 'deliver')
      .map((tx) => txs[tx]),
  )
  const [contested, won] = [bids.filter(({ length }) => length).length, bids.filter((outcomes) => outcomes.includes(true)).length]
  const hasBacklog = blocks.at(-1).cursors[1].count < h.outboxes.ashgrove[1].length
  // Its ration gives a listed rival a block in five, so it has shown its full deliveries to work only if it won more.
  const isStrong = won > (deliveries === 'full' ? blocks.length / 4 : 0)
  if (contested < 0.9 * blocks.length || !isStrong || !hasBacklog)
    broke('the rival did not bid for every block, behind a backlog', { contested, won, hasBacklog })
  const counts = (order) => finalityOf(h, order).notBefore >= began && finalityOf(h, order).notBefore < ended
  return `with ${deliveries} deliveries the rival won ${won} of ${blocks.length} blocks; ${deliveredInTime(h, broke, counts)}`
}

export function noBlockIsTooLarge(h, broke) {
  const sizes = h.chain.ashgrove.map(({ events }) => events.filter(({ name }) => name === 'Queued').length)
  const largest = Math.max(...sizes)
  if (!(largest >= h.flood)) broke(`the largest block has only ${largest} deposits`)
  const huge = h.chain.ashgrove[sizes.indexOf(largest)]
  const isBeyond = ({ transfers, asOf }) => transfers?.[0].direction === 'deposits' && transfers[0].source?.block > huge.number && !asOf?.behind
  const lastWipe = h.faults.findLast(({ verb }) => verb === 'wipe').undone
  const beyond = new Set(h.statuses.filter((status) => isBeyond(status) && status.asked > lastWipe).map(({ by }) => by))
  if (beyond.size < 3) broke('the command and both replicas did not all get past it', [...beyond])
  const shorter = h.reorgs.filter(({ orphaned, added }) => added.length < orphaned.length)
  if (new Set(shorter.map(({ ledger }) => ledger)).size < 2) broke('not both ledgers had a shorter branch')
  return `${largest} deposits in block ${huge.number}, ${shorter.length} shorter branches`
}

export function incidentIsOver(h, broke) {
  const { steps, paidIn, epochs } = h.incident
  if (epochs?.join() !== '1,0') broke('the repair was not interrupted between the ledgers', epochs)
  const loot = sum(h.errands.map((errand) => errand.loot ?? 0))
  const [robbed, later] = ['robbed', 'with the equal burn under way'].map((name) => steps[name] ?? {})
  for (const nodes of ['cut-off nodes', 'nodes that were just cut off']) {
    const stale = steps[`robbed, through ${nodes}`]
    const isOfTheTheft = () => h.incident.txs.some((tx) => h.consumedBy(tx).some(({ block }) => branchesOf(h, stale)?.has(block) ?? true))
    const isSound = stale?.code === 0 || stale?.json?.sound
    // Nodes that were just cut off look current, so the audit may tell of the blocks before the theft, if it names them.
    if (!stale || (isSound && (nodes === 'cut-off nodes' || isOfTheTheft()))) broke(`through ${nodes}, the audit found a robbed bridge sound`, stale)
  }
  if (robbed.code === 0 || paidIn !== loot) broke('the audit did not give the loss', robbed)
  for (const audit of [later, h.audits.at(-1)]) if (audit.code !== 0) broke('the audit did not find the repaired bridge sound', audit)
  const [vault, minter] = LEDGERS.map((ledger) => h.chain[ledger].at(-1))
  if (vault.held - vault.owed !== minter.held) broke('at the end', { backing: vault.held - vault.owed, supply: minter.held })
  const forged = h.chain.ashgrove.find(({ txs }) => h.incident.txs.at(-1) in txs)
  const delays = LEDGERS.map((ledger) => h.chain[ledger].find(({ paused }) => paused)?.seen - forged?.stamp)
  if (!delays.every((delay) => delay < LIMIT_MS)) broke('the thief was paused after', delays)
  return `paused after ${delays.map(inSeconds).join(' and ')}; a resume after half a repair exited ${steps.resume?.code}`
}

export function waitMeansFinal(h, broke) {
  const { code, asked, at, orphaned = [] } = h.incident.steps.pause ?? {}
  const lost = orphaned.flatMap((hash) => h.blocks.get(hash).events).find(({ name, tx }) => name === 'Paused' && h.dropped.has(tx))
  if (!lost) broke('no reorg dropped the pause')
  for (const ledger of LEDGERS) {
    const pause = h.chain[ledger].find(({ stamp, events }) => stamp > asked - 1000 && events.some(({ name }) => name === 'Paused'))
    const isFinal = pause && h.reached(ledger, finalAt(pause, 0)).notBefore <= at
    if (code !== 0 || !isFinal) broke(`it exited ${code} with no final pause of ${ledger}`, h.incident.steps.pause)
  }
  return '1 dropped call'
}

/** P5 counts to the first delivery, since a reorg that removes 72 s of blocks makes their deliveries that late. Both are reported. */
export function peakIsCarried(h, broke) {
  const { began, ended } = h.peak
  const rates = LEDGERS.map((ledger) => {
    const inWindow = h.chain[ledger].filter(({ stamp }) => stamp > began + 15_000 && stamp <= ended)
    const queued = sum(inWindow.slice(1).map(({ events }) => events.filter(({ name }) => name === 'Queued').length))
    const rate = (1000 * queued) / (inWindow.at(-1).stamp - inWindow[0].stamp)
    if (rate < 0.9 * PEAK) broke(`${ledger} took only ${rate.toFixed(0)} transfers a second`)
    return `${rate.toFixed(0)} a second to ${other(ledger)}`
  })
  const counts = (order) =>
    finalityOf(h, order).notBefore > began && !(finalityOf(h, order).notBefore > ended - LIMIT_MS && finalityOf(h, order).notBefore < ended + LIMIT_MS)
  const first = deliveredInTime(h, broke, counts, undefined, () => true)
  return `${rates.join(', ')}. First deliveries: ${first}. Those that survived: ${deliveredInTime(h, () => {}, counts)}`
}

/** The rate counts what was in a block within 30 s of the load's end. No transfer that became final after the load began is left out of P5. */
export function surgeIsCarried(h, broke) {
  const { began, ended } = h.surge
  const rates = LEDGERS.map((ledger) => {
    const blocks = h.chain[ledger].filter(({ stamp }) => stamp > began && stamp <= ended + LIMIT_MS)
    const rate = (1000 * sum(blocks.map(({ events }) => events.filter(({ name }) => name === 'Queued').length))) / (ended - began)
    if (rate < 0.99 * 5 * PEAK) broke(`${ledger} took only ${rate.toFixed(0)} transfers a second`)
    if (blocks.some(({ gasLimit }) => gasLimit > ETHEREUMS_GAS_LIMIT)) broke(`the blocks of ${ledger} were larger than Ethereum's`)
    return `${rate.toFixed(0)} a second to ${other(ledger)}`
  })
  const counts = (order) => finalityOf(h, order).notBefore > began
  const first = deliveredInTime(h, broke, counts, undefined, () => true)
  return `${rates.join(', ')}. First deliveries: ${first}. Those that survived: ${deliveredInTime(h, () => {}, counts)}`
}
