// Shows that the judge can fail: each of these makes one lie of a true record, and names the check that must notice.
import { zeroAddress, zeroHash } from 'viem'
import * as answers from './answers.mjs'
import { judge } from './judge.mjs'
import * as ledgers from './ledgers.mjs'
import * as merchant from './merchant.mjs'
import * as money from './money.mjs'
import * as obstacles from './obstacles.mjs'
import * as signers from './signers.mjs'
import * as theft from './theft.mjs'

const last = (record, ledger) => record.blocks[record.end[ledger].hash]
const isMint = ({ name, from }) => name === 'Transfer' && from === zeroAddress
const mints = (record) => Object.values(record.blocks).find(({ events }) => events.some(isMint)).events
const checkpoint = (record) => Object.values(record.checkpoints).at(-1)
const longPage = (record) => record.pages.findLast(({ after, totals }) => !after && totals.length > 2)
const loss = (record, count) => record.faults.find(({ ledger, targets }) => ledger && targets.length === count)
const status = (record, stage) => record.statuses.find(({ transfers }) => transfers?.[0].stage === stage)

function answerOneBlockShortAfterWipe(record) {
  const { targets: [node], ledger, undone } = record.faults.find(({ verb, ledger }) => verb === 'wipe' && ledger)
  const known = ledgers.heightBy(record.heads.filter((head) => head.ledger === ledger), undone)
  record.heads.find((head) => head.node === node && head.hash && head.asked > undone).number = known - 1
}

function returnToReorgBlock(record) {
  const [hash] = record.reorgs[0].added
  const { ledger, number } = record.blocks[hash]
  const { node } = record.heads.find((head) => head.ledger === ledger && !record.faults.some(({ targets }) => targets.includes(head.node)))
  record.heads.push({ node, ledger, hash, number, asked: Infinity, at: Infinity })
}

const ends = (record) => record.statuses.map(({ transfers }) => transfers?.[0]).filter((transfer) => transfer?.stage === 'minted')
const waitingFor = (record, why) => record.statuses.flatMap(({ transfers }) => transfers ?? []).filter(({ reason }) => reason === why)
const blocks = (record, wanted) => Object.values(record.blocks).filter(wanted).sort((a, b) => a.number - b.number)
const aDelivery = (record) => mints(record).find(({ entries }) => entries)
const withoutOne = (events, type) => events.filter((event) => event.type !== type || event.amount !== events.find((each) => each.type === type).amount)

function refuseOneEventForGood({ posts }) {
  const { id } = posts.flatMap(({ events }) => events).find(({ type }) => type === 'final')
  for (const post of posts) post.taken &&= !post.events.some((event) => event.id === id)
}

function mintDroppedAgain(record) {
  const { dropped } = record.reorgs.find(({ orphaned }) => orphaned.length > 8)
  const amounts = record.txs.filter(({ hash }) => dropped.includes(hash)).flatMap((tx) => tx.amounts)
  last(record, 'brindle').events.push(blocks(record, () => true).flatMap(({ events }) => events).find((event) => isMint(event) && amounts.includes(event.amount)))
}

function listAsReorgedToo({ orders, lists: [{ transfers }] }) {
  const sentOnce = new Set(orders.filter(({ form }) => form === 'plain').map(({ amount }) => amount))
  transfers.push({ ...transfers.find((transfer) => transfer.stage === 'minted' && sentOnce.has(answers.amountOf(transfer))), stage: 'reorged' })
}

function callOrphanFinal(record) {
  const orphans = record.reorgs.flatMap(({ orphaned }) => orphaned)
  const undone = ({ hash, block }) =>
    Object.values(record.blocks).every((each) => !(each.number === block && hash in each.txs) || orphans.includes(each.hash))
  for (const [transfer] of record.statuses.map(({ transfers }) => transfers ?? [{}])) transfer.final ||= transfer.destination && undone(transfer.destination)
}

const OUTAGES = [
  ['a second mint', money.endedOnce, (r) => last(r, 'brindle').events.push(mints(r).find(isMint))],
  ['a mint to somebody else', money.endedOnce, (r) => (mints(r).find(isMint).to = r.unblocked)],
  ['a mint that never came', money.endedOnce, (r) => mints(r).splice(mints(r).findIndex(isMint), 1)],
  ['mints before finality', money.endedOnce, (r) => (r.ledgers.ashgrove.depths[0] += 2)],
  ['a debt short by a millionth', money.balancesAddUp, (r) => r.end.ashgrove.accounts[r.refused.ashgrove[0]].owed--],
  ['a millionth of unbacked supply', money.supplyIsBacked, (r) => last(r, 'brindle').held++],
  ['a cursor past its source', money.supplyIsBacked, (r) => last(r, 'ashgrove').cursors[2].count++],
  ['two keys that suffice', money.twoKeysMoveNothing, (r) => delete r.forgeries[0].error],
  ['a raid past the cap', money.threeKeysAreCapped, (r) => (r.raid.got = r.raid.burstCap + 1)],
  ['an admin who needs no timelock', money.rolesAreBounded, (r) => delete r.powers.findLast(({ functionName }) => functionName === 'setCaps').error],
  ['a rule that does not hold', money.rulesHold, (r) => (r.rules.find(({ outcome }) => outcome === 'reverted').outcome = 'passed')],
  ['deliveries 30 s later', money.deliveredInTime, (r) => Object.values(r.blocks).forEach((block) => (block.stamp -= 30_000))],
  ['two deliveries in a block', money.oneMintBatchABlock, (r) => mints(r).push({ ...aDelivery(r), tx: zeroHash })],
  ['a pause', money.neverPaused, (r) => (last(r, 'ashgrove').paused = true)],
  ['an audit that accuses', money.auditAgrees, (r) => (r.audits.at(-1).json.sound = false)],
  ['no gasless transfers', money.runWasWhole, (r) => (r.orders = r.orders.filter(({ form }) => form !== 'gasless'))],
  ['a lost transaction', ledgers.noTransactionLost, (r) => r.reorgs.find(({ dropped }) => dropped.length).dropped.splice(0)],
  ['a fork that nobody ordered', ledgers.noBlockLost, (r) => r.reorgs.pop()],
  ['an old head after a wipe', ledgers.noStaleAnswer, answerOneBlockShortAfterWipe],
  ['a head that goes back to a block of a reorg', ledgers.noStaleAnswer, returnToReorgBlock],
  ['a forgotten receipt', ledgers.noStaleAnswer, (r) => r.receipts.push({ ...r.receipts.find(({ block }) => block), block: undefined, asked: Infinity, at: Infinity })],
  ['ten seconds without a block', ledgers.blocksResume, (r) => Object.values(r.blocks).forEach((b) => b.stamp < loss(r, 1).down + 10_000 && (b.stamp = 0))],
  ['blocks from a lone validator', ledgers.minorityDoesNothing, (r) => (loss(r, 2).undone += 20_000)],
  ['a conflicting checkpoint', signers.onlyTrueCheckpoints, (r) => (checkpoint(r).lanes[0].hash = zeroHash)],
  ['a checkpoint one block early', signers.onlyTrueCheckpoints, (r) => Object.values(r.checkpoints).forEach((served) => (served.at -= 1000))],
  ['a gap in a feed', signers.feedsAreWhole, (r) => longPage(r).totals.splice(1, 1)],
  ['a checkpoint let go too soon', signers.feedsAreWhole, (r) => longPage(r).totals.splice(0, longPage(r).totals.length - 1)],
  ['"minted" before the mint', answers.statusesAreTrue, (r) => (status(r, 'minted').at = 0)],
  ['"confirming" long after', answers.statusesAreTrue, (r) => Object.assign(status(r, 'confirming'), { asked: Infinity, asOf: undefined })],
  ['"refunded" for a mint', answers.statusesAreTrue, (r) => (status(r, 'minted').transfers[0].stage = 'refunded')],
  ['"final" for an end that was undone', answers.statusesAreTrue, callOrphanFinal],
  ['"final" for an end that is not deep', answers.statusesAreTrue, (r) => (ends(r).find(({ final }) => !final).final = true)],
  ['one confirmation, long after the mint', answers.statusesAreTrue, (r) => (ends(r).findLast(({ final }) => final).source.confirmations.have = 1)],
  ['"never sent" for a mint', answers.statusesAreTrue, (r) => Object.assign(status(r, 'minted'), { transfers: undefined, unknown: true })],
  ['an old API answer passed off as current', answers.apiOwnsUp, (r) => (r.reserves.find(({ asOf }) => !asOf.behind).asked += 10_000)],
  ['reserves of no block', answers.apiOwnsUp, (r) => (r.reserves.at(-1).supply = '1')],
  ['a payment by another transaction', answers.commandsAreTrue, (r) => (r.commands.find(({ code }) => code === 0).json.source.hash = zeroHash)],
  ['an event lost in resuming', merchant.streamMissesNothing, (r) => (r.stream = withoutOne(r.stream, 'final'))],
  ['a stream that is silent about reorgs', merchant.streamMissesNothing, (r) => (r.stream = r.stream.filter(({ type }) => type !== 'reorg'))],
  ['a "final" event too soon', merchant.streamMissesNothing, (r) => (r.stream.find(({ type }) => type === 'final').at -= 15_000)],
  ['a webhook with a bad signature', merchant.webhooksMissNothing, (r) => (r.posts[0].signature += 'A')],
  ['a webhook that is not repeated', merchant.webhooksMissNothing, refuseOneEventForGood],
  ['a list that skips one', merchant.listsAreWhole, (r) => r.lists[1].transfers.splice(r.lists[1].transfers.findIndex(({ stage }) => stage === 'minted'), 1)],
  ['"reorged" beside a transfer that never was', merchant.listsAreWhole, listAsReorgedToo],
  ['an empty list for lag', merchant.listsAreWhole, (r) => r.searches.push({ ...r.searches.findLast(({ found }) => found[0]?.stage === 'minted'), found: [] })],
]

const LIES = {
  outages: OUTAGES,
  liars: [
    ['a redirected batch that passes', theft.cheatsGetNowhere, (r) => (r.tricks.find(({ trick }) => trick === 'redirected').passed = true)],
    ['a cheat who cannot make a true batch', theft.cheatsGetNowhere, (r) => r.tricks.forEach((trick) => (trick.passed = false))],
  ],
  obstacles: [
    ['a cap that is overspent', obstacles.capsHold, (r) => blocks(r, () => true).forEach(({ allowance }) => (allowance.dailyCap *= 0.85))],
    ['a cap that forgets a millionth', obstacles.capsHold, (r) => last(r, 'brindle').allowance.dailyLeft++],
    ['remittances 30 s later', obstacles.remittancesPass, (r) => blocks(r, () => true).forEach((block) => (block.stamp -= 30_000))],
    ['a delivery while the dollar is paused', obstacles.pausedDollarStopsReleases, (r) => blocks(r, (b) => b.tokenPaused)[3].events.push(aDelivery(r))],
    ['"delivery" for the cap', answers.statusesAreTrue, (r) => (waitingFor(r, 'cap')[0].reason = 'delivery')],
    ['"cap" for the token', answers.statusesAreTrue, (r) => (waitingFor(r, 'token')[0].reason = 'cap')],
    ['no word of the token', obstacles.reasonsWereGiven, (r) => waitingFor(r, 'token').forEach((transfer) => delete transfer.reason)],
    ['a relay that returns too soon', obstacles.relayDelivers, (r) => (r.relays[2].at = r.relays[2].asked)],
  ],
  theft: [
    ['a transfer paid again after the repair', money.endedOnce, (r) => last(r, 'brindle').events.push(mints(r).find(isMint))],
    ['a forged debt that stands', money.balancesAddUp, (r) => r.end.ashgrove.accounts[r.refused.ashgrove[0]].owed++],
    ['a pause ten seconds late', theft.monitorPauses, (r) => (r.incident.began -= 10_000)],
    ['a second pause', theft.monitorPauses, (r) => (last(r, 'ashgrove').paused = true)],
    ['no alert', theft.monitorPauses, (r) => (r.incident.alerts = [])],
    ['a delivery during the pause', theft.pauseStopsEverything, (r) => blocks(r, (b) => b.paused && b.ledger === 'brindle')[5].events.push(aDelivery(r))],
    ['old keys that still work', theft.pauseStopsEverything, (r) => (last(r, 'brindle').txs[r.incident.txs[0]] = true)],
    ['a forgery that the audit missed', theft.auditNamesIt, (r) => r.incident.audit.json.faults.splice(r.incident.audit.json.faults.findIndex(({ transfer }) => transfer), 1)],
    ['a shortfall that is a millionth out', theft.auditNamesIt, (r) => r.incident.paidIn++],
    ['a resume before the repair', theft.runbookRestores, (r) => (r.incident.steps.earlyResume.code = 0)],
    ['a millionth unbacked after the repair', theft.runbookRestores, (r) => last(r, 'brindle').held++],
    ['"minted" during the pause', theft.nobodyIsMisled, (r) => (waitingFor(r, 'pause').concat(waitingFor(r, 'repair')).find(({ amount }) => amount > 29_999).stage = 'minted')],
  ],
  upheaval: [
    ['a dropped deposit minted again after the repair', money.endedOnce, mintDroppedAgain],
    ['a signer that goes on', theft.signersHaltAndReturn, (r) => (r.pages.filter(({ state }) => state === 'halted')[20].totals = [1])],
    ['a shortfall that is a millionth out', theft.auditNamesIt, (r) => r.incident.paidIn++],
  ],
}

/** Returns how many lies were told, and those that added no breach to the true record's `verdicts`. */
export async function doctor(story, text, verdicts) {
  const missed = []
  for (const [lie, check, tell] of LIES[story]) {
    const record = JSON.parse(text)
    try {
      tell(record)
    } catch {
      missed.push(`${lie}: the record has nothing to tell it of`)
      continue
    }
    const [{ promise, breaches }] = await judge(record, [check])
    if (breaches.length <= verdicts.find((verdict) => verdict.promise === promise).breaches.length) missed.push(lie)
  }
  return { told: LIES[story].length, missed }
}
