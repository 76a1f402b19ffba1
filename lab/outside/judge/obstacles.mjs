// What is promised when a cap is spent, the dollar is paused, or no coordinator runs.
import { LEDGERS, laneOf, other, UNIT } from '../play/wire.mjs'
import { index, KINDS, sum } from './history.mjs'
import { deliveredInTime } from './money.mjs'

const STOPPED_BLOCKS = 10
const LANE_LIMITS = [1000, 25_000, 250_000].map((units) => units * UNIT)
/** The dollar is paused for this long, plus the time that the story's questions take. */
const PAUSE_MS = 12_000

/** The blocks after which a whale that had been final for some time could not fit under the daily cap. */
function stopped(h, ledger) {
  return h.chain[ledger].filter(({ cursors, allowance, stamp }) => {
    const next = h.outboxes[other(ledger)][2][cursors[2].count]
    const sent = next && h.queued(`${KINDS[next.kind]} ${next.amount}`).find(({ block }) => block.survived)
    return sent && h.finality(sent.block, next.amount).seen < stamp && next.amount > allowance.dailyRoom[0] - allowance.limits.daily / 10
  })
}

export function capsHold(h, broke) {
  const consumedIn = index(h.consumed, ({ block }) => block.hash)
  return LEDGERS.map((ledger) => {
    let spent = 0
    const shares = LANE_LIMITS.map(() => ({ spent: 0, isComplete: false }))
    for (const {
      hash,
      number,
      events,
      allowance: {
        limits: { daily: dailyCap },
        dailyRoom: [dailyLeft],
      },
    } of h.chain[ledger]) {
      // Until a lane has spent a twentieth, it may use the last tenth for the rest of that and its largest transfer (docs/caps.md).
      const dueUpTo = shares.map((share, lane) => (share.isComplete ? 0 : Math.max(dailyCap / 20, share.spent) + LANE_LIMITS[lane]))
      for (const { amount, lane } of consumedIn(hash)) {
        const share = shares[lane]
        spent += amount
        share.spent += amount
        share.isComplete ||= share.spent >= dailyCap / 20
        const hasLastTenth = lane === 0 || share.spent <= dueUpTo[lane]
        if (spent > (hasLastTenth ? dailyCap : dailyCap - dailyCap / 10)) broke(`${ledger} ${number} overspent in lane ${lane}`, { spent, dailyCap })
      }
      // A debt counts again when it is paid.
      spent += sum(events.filter(({ name }) => name === 'DebtPaid').map(({ amount }) => amount))
      if (dailyLeft !== dailyCap - spent) broke(`${ledger} ${number} has counted otherwise`, { spent, dailyCap, dailyLeft })
    }
    const blocks = stopped(h, ledger)
    if (blocks.length < STOPPED_BLOCKS) broke(`the cap of ${ledger} stopped a whale for only ${blocks.length} blocks`)
    return `${ledger}'s ${blocks[0]?.allowance.limits.daily / UNIT} stopped whales for ${blocks.length} blocks`
  }).join('; ')
}

/** The whales wait for less than P5 would notice, so lane 0 must also be seen to move while they do. */
export function remittancesPass(h, broke) {
  for (const ledger of LEDGERS) {
    const blocks = stopped(h, ledger)
    if (!(blocks.at(-1)?.cursors[0].count > blocks[2]?.cursors[0].count)) broke(`lane 0 of ${ledger} stood still behind the whales`)
  }
  // Nothing can be released while the dollar is paused. Of that time, a release that waited through it is charged PAUSE_MS.
  const paused = h.chain.ashgrove.filter(({ tokenPaused }) => tokenPaused)
  const [began, ended] = [paused[0]?.seen, paused.at(-1)?.seen]
  const from = (order, delivered) => {
    const final = h.finality(h.taking(order).block, order.amount).notBefore
    return order.ledger === 'brindle' && delivered > ended ? final + Math.max(0, ended - Math.max(final, began) - PAUSE_MS) : final
  }
  return deliveredInTime(h, broke, ({ amount }) => laneOf(amount) === 0, from)
}

export function pausedDollarStopsReleases(h, broke) {
  const blocks = h.chain.ashgrove.filter(({ tokenPaused, number }) => tokenPaused && h.chain.ashgrove[number - 1].tokenPaused)
  for (const { number, events, owed } of blocks) {
    if (events.length || owed !== h.chain.ashgrove[number - 1].owed) broke(`something moved in block ${number}`)
  }
  if (blocks.length < STOPPED_BLOCKS) broke(`the dollar was paused for only ${blocks.length} blocks`)
  return `${blocks.length} blocks`
}

/** Whether each was true is judged with the other statuses. */
export function reasonsWereGiven(h, broke) {
  return ['cap', 'token']
    .map((why) => {
      const given = h.statuses.filter(({ transfers }) => transfers?.[0].reason === why)
      if (new Set(given.map(({ by }) => by)).size < 3) broke(`the command and both replicas did not all say "${why}"`)
      return `${given.length} ${why}`
    })
    .join(', ')
}

export function relayDelivers(h, broke) {
  const outage = h.faults.findLast(({ targets }) => targets.join() === 'coordinator-1,coordinator-2')
  for (const relay of h.relays) {
    const credit = h.credited(relay.amount).find(({ block }) => block.survived)
    // Exit code 3 says that it ended as refunded.
    const codes = h.isRefused(h.order.get(relay.amount)) ? [0, 3] : [0]
    if (!codes.includes(relay.code) || !(credit?.block.stamp > outage.down && credit.block.stamp <= relay.at)) broke('a relay', relay)
  }
  if (h.relays.length < 3) broke('not all were relayed')
  return `${h.relays.length} relays, of ${h.consumed.filter(({ block }) => block.stamp > outage.down && block.stamp < outage.undone).length} entries`
}
