// Shows that the judge can fail: each of these makes one lie of a true record, and names the check that must notice.
import { zeroAddress, zeroHash } from 'viem'
import * as answers from './answers.mjs'
import { judge } from './judge.mjs'
import * as ledgers from './ledgers.mjs'
import * as money from './money.mjs'
import * as signers from './signers.mjs'

const last = (record, ledger) => record.blocks[record.end[ledger].hash]
const isMint = ({ name, from }) => name === 'Transfer' && from === zeroAddress
const mints = (record) => Object.values(record.blocks).find(({ events }) => events.some(isMint)).events
const checkpoint = (record) => Object.values(record.checkpoints).at(-1)
const longPage = (record) => record.pages.findLast(({ after, totals }) => !after && totals.length > 2)
const loss = (record, count) => record.faults.find(({ ledger, targets }) => ledger && targets.length === count)
const status = (record, stage) => record.statuses.find(({ transfers }) => transfers?.[0].stage === stage)

function firstAnswerAfterWipe(record) {
  const { targets: [node], undone } = record.faults.find(({ verb, ledger }) => verb === 'wipe' && ledger)
  return record.heads.find((head) => head.node === node && head.hash && head.asked > undone)
}

function callOrphanFinal(record) {
  const orphans = record.reorgs.flatMap(({ orphaned }) => orphaned)
  const undone = ({ hash, block }) =>
    Object.values(record.blocks).every((each) => !(each.number === block && hash in each.txs) || orphans.includes(each.hash))
  for (const [transfer] of record.statuses.map(({ transfers }) => transfers ?? [{}])) transfer.final ||= transfer.destination && undone(transfer.destination)
}

const LIES = [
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
  ['deliveries 30 s later', money.deliveredInTime, (r) => Object.values(r.blocks).forEach((block) => (block.stamp -= 30_000))],
  ['two deliveries in a block', money.oneMintBatchABlock, (r) => mints(r).push({ ...mints(r).find(({ entries }) => entries), tx: zeroHash })],
  ['a pause', money.neverPaused, (r) => (last(r, 'ashgrove').paused = true)],
  ['an audit that accuses', money.auditAgrees, (r) => (r.audits.at(-1).json.sound = false)],
  ['no gasless transfers', money.runWasWhole, (r) => (r.orders = r.orders.filter(({ form }) => form !== 'gasless'))],
  ['a lost transaction', ledgers.noTransactionLost, (r) => r.reorgs.find(({ dropped }) => dropped.length).dropped.splice(0)],
  ['a fork that nobody ordered', ledgers.noBlockLost, (r) => r.reorgs.pop()],
  ['an old head after a wipe', ledgers.noStaleAnswer, (r) => (firstAnswerAfterWipe(r).number = 1)],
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
  ['"never sent" for a mint', answers.statusesAreTrue, (r) => Object.assign(status(r, 'minted'), { transfers: undefined, unknown: true })],
  ['an old API answer passed off as current', answers.apiOwnsUp, (r) => (r.reserves.find(({ asOf }) => !asOf.behind).asked += 10_000)],
  ['reserves of no block', answers.apiOwnsUp, (r) => (r.reserves.at(-1).supply = '1')],
  ['a payment by another transaction', answers.commandsAreTrue, (r) => (r.commands.find(({ code }) => code === 0).json.source.hash = zeroHash)],
]

/** Returns how many lies were told, and those that added no breach to the true record's `verdicts`. */
export async function doctor(text, verdicts) {
  const missed = []
  for (const [lie, check, tell] of LIES) {
    const record = JSON.parse(text)
    tell(record)
    const [{ promise, breaches }] = await judge(record, [check])
    if (breaches.length <= verdicts.find((verdict) => verdict.promise === promise).breaches.length) missed.push(lie)
  }
  return { told: LIES.length, missed }
}
