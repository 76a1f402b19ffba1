// The promises, each with the check that holds a record against it.
import * as accounts from './accounts.mjs'
import * as answers from './answers.mjs'
import * as books from './books.mjs'
import * as changes from './changes.mjs'
import * as debts from './debts.mjs'
import * as errands from './errands.mjs'
import * as events from './events.mjs'
import * as gateway from './gateway.mjs'
import { History } from './history.mjs'
import * as lanes from './lanes.mjs'
import * as ledgers from './ledgers.mjs'
import * as market from './market.mjs'
import * as merchant from './merchant.mjs'
import * as money from './money.mjs'
import * as move from './move.mjs'
import * as named from './named.mjs'
import * as obstacles from './obstacles.mjs'
import * as payrolls from './payrolls.mjs'
import * as quorums from './quorums.mjs'
import * as sieges from './sieges.mjs'
import * as signers from './signers.mjs'
import * as silence from './silence.mjs'
import * as slips from './slips.mjs'
import * as statuses from './statuses.mjs'
import * as tags from './tags.mjs'
import * as theft from './theft.mjs'
import { Trail } from './trail.mjs'
import * as treasury from './treasury.mjs'
import * as views from './views.mjs'
import * as webhooks from './webhooks.mjs'

const PROMISES = new Map([
  [money.runWasWhole, 'the run did what it set out to'],
  [money.endedOnce, 'P1, P2: each transfer ends once, where it should, and not before it is final'],
  [money.balancesAddUp, 'P1, P2: every balance and debt is what the orders make it'],
  [money.logsMatchTokens, "a delivery's logs say what the tokens did, and the Vault pays each recipient once in it"],
  [money.noLogCanBeHidden, 'a delivery marks the entries that it did not credit, and a debt leads to the logs of its payments'],
  [money.debtsArePaidInOrder, "a creditor's debts lie end to end, and are paid oldest first"],
  [money.batchesStandAlone, 'no batch fails because a reorg has moved or dropped another'],
  [money.supplyIsBacked, 'P3: every height has a cut, and every cut is backed'],
  [money.twoKeysMoveNothing, 'P4: two keys move nothing'],
  [money.threeKeysAreCapped, 'P4: three keys mint no more at once than the burst cap'],
  [money.boundIsExact, 'P4: three keys get at most the daily cap, and even expired deposits keep to the burst cap'],
  [money.rolesAreBounded, 'no role can do more at once than SECURITY.md says'],
  [money.rulesHold, 'the contracts keep their rules about time, notices, commands, the Slot, segments, references, signed orders and losses'],
  [money.deliveredInTime, 'P5: p99 from finality to delivery is under 30 s'],
  [lanes.everyLaneMoves, 'while the quorum needs a signer that is behind, every lane is only that much later'],
  [money.oneMintBatchABlock, 'the Minter takes one delivery a block'],
  [money.neverPaused, 'the monitor does not pause an honest bridge'],
  [money.auditAgrees, 'the audit finds it sound'],
  [ledgers.noTransactionLost, 'no accepted transaction is lost'],
  [ledgers.noBlockLost, 'no published block is lost'],
  [ledgers.noStaleAnswer, 'a node that comes back catches up before it answers'],
  [ledgers.blocksResume, 'blocks resume within 5 s of losing a validator'],
  [ledgers.minorityDoesNothing, 'one validator alone makes no block and accepts nothing'],
  [signers.onlyTrueCheckpoints, 'signers serve only true, final checkpoints'],
  [signers.feedsAreWhole, 'signers never halt, skip, or let go early'],
  [signers.servedUntilSettled, 'a signer serves what it has served until its delivery is final, unless it restarts'],
  [named.blocksAreNamed, 'every answer names true blocks, by height, hash and time'],
  [named.blocksAreRecent, "those blocks are no older than `max_head_age`, and keep up with most of the reader's nodes"],
  [named.replicasCatchUp, 'a replica that is restarted, wiped or restored catches up before it answers'],
  [named.ownPaymentsAreSeen, 'a caller sees its own payment'],
  [named.lagHoldsNothing, 'ordinary lag never shows as `held`'],
  [statuses.statusesAreTrue, 'every status, and every "none", is true of the blocks that it names'],
  [statuses.unsentAreTold, 'a transaction that is waiting, has reverted or was reorged away is called so'],
  [statuses.pagesAreTrue, 'every page of a list is true of the blocks that it names, and lacks nothing'],
  [statuses.deliveriesAreFound, "a delivery's hash gives what it had delivered by the named blocks, and nothing else"],
  [views.balancesAreTrue, 'every balance is that of the blocks that it names'],
  [views.quotesAreTrue, 'every quote is that of the blocks that it names, and foresees no wait in a stall'],
  [views.reservesAreTrue, 'the reserves are those of the blocks that they name'],
  [views.verdictsAreTrue, "the audit's verdict is that of the blocks that it names"],
  [answers.healthIsTrue, 'health is never "ok" while a transfer is stuck, and "stalled" only when one is'],
  [quorums.signaturesAreTrue, '"ready" is said only with a quorum, and "signing" only without one'],
  [quorums.reasonsAreTrue, 'health is "ok" only with a signer to spare, "stale" only if it is, and no start passes for a lost quorum'],
  [quorums.signersReturn, 'a signer abstains only for a cause, and resumes by itself'],
  [answers.commandsAreTrue, '`trestle deposit` tells the truth when killed and run again'],
  [merchant.streamMissesNothing, 'a stream that is resumed on either replica misses nothing, and voids what a reorg undid'],
  [merchant.webhooksMissNothing, 'webhooks are signed, true, and repeated until they are taken'],
  [merchant.receiverEndsRight, 'a receiver that follows the manual, fed by both replicas, ends with every true event and no false one'],
  [merchant.listsAreWhole, 'lists are whole and in order, from page to page'],
  [views.oneBadNodeIsOutvoted, 'the commands answer beside one node of three that is cut off, hangs or lies'],
  [views.nothingIsInvented, 'one node of three cannot invent a transfer, or have an order called sent'],
  [silence.answersAreGiven, 'only a reader that is behind, or lacks most of its nodes, cannot tell or takes over 3 s'],
  [silence.noReadWaitsForABlock, 'every kind of question is answered while no block is made'],
  [silence.noReadNeedsASigner, 'every kind of question is answered without a quorum of signers'],
  [sieges.falseStateStopsNothing, 'P5 holds while the nearest node of three misstates its state'],
  [sieges.noLaneStarves, 'P5 holds for lane 0 while a rival outbids everyone for the backlog of another lane'],
  [debts.trueRefundStaysOwed, 'a true refund that is parked beside a forgery is never called voided, and is owed after the repair'],
  [debts.partsEndNothing, 'a debt is paid in parts within the caps, and each payout is owed until its own range is paid'],
  [debts.rotationStrandsNothing, 'P5 holds while a signer is rotated, with two others out'],
  [tags.tagIsAwaited, 'under a finality tag, P5 holds from the tag on, through a reorg that is deeper than the lanes'],
  [move.everythingCarriesOver, 'a move keeps the backing, debts, fees, spent caps and the transfers under way'],
  [tags.nothingIsFinalEarly, 'no reader calls a block final before its true tag'],
  [move.lossIsShared, 'in a wind-down, every kind of claim is paid the same share'],
  [move.thiefGetsNoMoreTime, 'a theft from a successor, or in a wind-down, is paused as quickly as any'],
  [tags.hastyTagsMoveNothing, 'nothing is delivered before the true tag, though two signers and a node of three call every block final'],
  [tags.healthFollowsTheTag, 'under a tag, health is never "ok" while a transfer is stuck, and blames no delivery for a tag that stops'],
  [slips.lateResumeIsUndone, 'a resume that was printed before the other ledger was robbed does not stand'],
  [slips.wrongRepairIsMadeGood, 'what a repair by hand has struck or passed over is never called paid, and the next repair makes it good'],
  [slips.struckDebtIsNotOwed, 'a burn whose debt a repair by hand has struck is called voided, by the command and by both replicas'],
  [money.drillsGoAsWritten, 'the commands for operators and users refuse what their manuals say, and do the rest'],
  [errands.paidAsMeant, 'equal payments are each made once, and advice to retry pays nothing more'],
  [errands.endsAreTheOrders, "an end is reported only if it is this order's, and final"],
  [sieges.siegesFail, 'P5 holds against a bad node, a rival and a stranger, and after a paused dollar under a fee cap'],
  [sieges.feesStopNothing, 'P5 holds at high base fees under a fee cap, and after a fee above the limit of the coordinators'],
  [sieges.shorterBranchStopsNothing, 'P5 holds for what is still final after a reorg to a shorter branch'],
  [sieges.signersAreMissed, 'without a quorum both replicas say so, and P5 holds from its return'],
  [sieges.noBlockIsTooLarge, 'no block is too large to get past'],
  [sieges.incidentIsOver, 'the audit is true of a theft through any node, and an interrupted repair leaves nothing behind'],
  [sieges.waitMeansFinal, "an admin's `--wait` sends again what a reorg drops, and returns once it is final"],
  [sieges.peakIsCarried, 'P5 holds at peak, with real block times and default settings'],
  [sieges.surgeIsCarried, "P5 holds at five times peak through the gateway, under Ethereum's limits and with failures"],
  [gateway.acknowledgedEndOnce, 'each payment that the gateway acknowledges ends once and as it should, and none that it refuses is paid'],
  [gateway.nothingIsUnrequested, 'no money leaves the treasury or a customer without a request'],
  [gateway.keysGiveOnePayment, 'a key gives one payment at any replica, which is never forgotten, and a request that clashes with it is refused'],
  [gateway.repeatsPayNothing, 'a payment that comes again in another guise is paid once, and never after a "no"'],
  [gateway.endsNeverChange, 'a final status never changes'],
  [gateway.reportsAreTrue, 'every status that the gateway gives or posts is true of the blocks that it names'],
  [gateway.cancelledIsNeverPaid, 'a cancelled payment is paid on no branch, and only a request cancels one'],
  [gateway.screeningComesFirst, 'nothing is sent before the screening hook allows it'],
  [gateway.instantsComeFromTheFloat, 'an instant payment is paid from the float, and never becomes a deposit'],
  [gateway.shortFloatKeepsOrder, 'while the float is short, instant payments wait in order and all others go on'],
  [gateway.listsAreWhole, "the gateway's lists have each matching payment once, in order"],
  [gateway.requestsAreAnswered, 'a replica of the gateway answers unless it or its database is out'],
  [gateway.pendingRefusalsAreGiven, 'a request whose refusal is pending is then refused'],
  [events.feedMissesNothing, "a reader of the gateway's events misses none, from either replica, and nor does its webhook"],
  [events.webhookTellsEveryChange, "the gateway's posts are signed, and tell each payment's changes in order up to its end"],
  [payrolls.rowsArePaidOnce, 'each row of a payroll is paid once under its reference, however the file is run, and a refused file pays nothing'],
  [payrolls.resultsAreTrue, "a payroll's results and exit code are true, also after a crash"],
  [move.exitsShareAlike, 'through faults and a second loss, each exit gets the share of its time unless a repair ended it, and the gateway takes no deposit'],
  [webhooks.idsNameBodies, 'a webhook request that comes again under its ID has the same body'],
  [webhooks.retriesKeepTheRules, 'a refused request is retried under its ID by whichever replica sends, and not before `Retry-After`'],
  [books.statementsAreTrue, "every figure of an account's statement is that of the blocks that it names"],
  [books.filtersAreExact, 'a filtered list has all that matches and nothing else, with the true fee and lateness'],
  [books.exportsAreWhole, 'an export has every transfer once'],
  [treasury.statementsAddUp, "the gateway's statements and their lines are what the ledgers show, gas included"],
  [theft.cheatsGetNowhere, 'a coordinator with two keys can alter, reorder, repeat or omit nothing'],
  [obstacles.capsHold, 'P4: a daily cap holds, skips and debts spend it, and its last tenth is for lane 0 and a lane that is due'],
  [obstacles.remittancesPass, 'a capped lane does not hold up lane 0'],
  [obstacles.pausedDollarStopsReleases, 'a paused dollar stops releases, and makes no debts'],
  [obstacles.reasonsWereGiven, 'a user is told that the cap or the token is why'],
  [obstacles.relayDelivers, 'with no coordinator, `trestle relay` delivers a transfer and its refund'],
  [changes.referencesPayOnce, 'a reference that is sent singly, gasless and in a batch at once pays once, and each client names that payment'],
  [changes.contestsHaveOneWinner, 'of a cancellation and a payment, or two orders under one reference, one wins, and the loser is told so'],
  [changes.referencesAreTrue, "a reference's state is that of the blocks that the answer names"],
  [changes.guardianCancels, 'scheduled changes show in the API and in an alert, and one that the guardian cancels cannot be made'],
  [changes.settingsChange, 'the confirmations and the checkpoint size change under traffic'],
  [changes.floodIsDelivered, 'P5 holds through those changes, and through a flood that needs a distant signer'],
  [changes.stallIsReported, 'both replicas report a stall, and its end'],
  [theft.monitorPauses, 'the monitor pauses both ledgers on a forgery or a deep reorg, alerts, and does not pause again'],
  [theft.pauseStopsEverything, 'nothing moves during a pause, and replaced keys move nothing after it'],
  [theft.signersHaltAndReturn, 'signers halt on a deep reorg, through a restart, and take up the repair by themselves'],
  [theft.auditNamesIt, 'the audit names each unbacked entry and nothing else, and gives the loss'],
  [theft.runbookRestores, 'the runbook refuses what is unsafe, and leaves the supply exactly backed'],
  [theft.repairEndsOrders, 'an order that was signed before a repair is refused after it'],
  [theft.voidsAreExplained, 'a voided transfer says who got the money, and in which delivery'],
  [theft.holdIsTold, 'in an incident, every reader says that a lane is held'],
  [market.runWasWhole, 'the run had each kind of order and of fault that it set out to'],
  [market.endedOnce, 'P1, P2: each order is sent once on each leg, and pays its recipient once on its last ledger, by a fill or after finality'],
  [market.balancesAddUp, 'every balance of a sender, a filler and a collector of fees is what the orders make it'],
  [market.endsAreTrue, 'the SDK and the gateway tell each end once it has come, with the amount and the transaction that paid the recipient'],
  [market.routesAreApart, "P3: each Escrow backs its own route's supply, and only a route that counterfeits is paused or fails the audit"],
  [market.healthyRoutesAreOnTime, 'P5 holds on each route, whatever becomes of the others'],
  [market.fillersKeepTheirLimit, 'a filler never has more than `max_at_risk` unpaid, through restarts, and loses only what a reorg drops for good'],
  [accounts.keysGiveOnePayment, "an account's idempotency key gives one payment, at any replica and after a failover"],
  [accounts.accountsAreApart, "an account sees all of its own payments' events, and nothing of another's"],
  [accounts.limitsAreExact, "an account's limits are exact across replicas and a failover"],
  [accounts.revokedKeyStaysOut, 'a revoked key is refused within 2 s, and after a failover'],
  [accounts.feesAreAsQuoted, 'an order pays the treasury the fee of the schedule, and one that offers less is refused'],
  [accounts.failoverNeedsNobody, 'once the primary is lost for good, payments go on by themselves, and no request waits over 45 s'],
])

const ANY_DEPLOYMENT = [
  money.runWasWhole,
  money.endedOnce,
  money.balancesAddUp,
  money.logsMatchTokens,
  money.noLogCanBeHidden,
  money.debtsArePaidInOrder,
  money.batchesStandAlone,
  money.oneMintBatchABlock,
  ledgers.noTransactionLost,
  ledgers.noBlockLost,
  ledgers.noStaleAnswer,
  ledgers.blocksResume,
  named.blocksAreNamed,
  named.blocksAreRecent,
  named.replicasCatchUp,
  named.ownPaymentsAreSeen,
  views.balancesAreTrue,
  views.quotesAreTrue,
  views.reservesAreTrue,
  views.verdictsAreTrue,
  statuses.statusesAreTrue,
  statuses.pagesAreTrue,
  statuses.deliveriesAreFound,
]
// The checks of health and of silence count confirmations, so they do not suit a finality tag.
const ALWAYS = [...ANY_DEPLOYMENT, answers.healthIsTrue, silence.answersAreGiven]
const UNROBBED = [
  ...ALWAYS,
  money.supplyIsBacked,
  money.neverPaused,
  money.auditAgrees,
  signers.onlyTrueCheckpoints,
  signers.feedsAreWhole,
  signers.servedUntilSettled,
  named.lagHoldsNothing,
  ...Object.values(quorums),
]
const INCIDENT = [...ALWAYS, theft.monitorPauses, theft.pauseStopsEverything, theft.auditNamesIt, theft.runbookRestores, theft.holdIsTold]
const ANY_GATEWAY = [
  gateway.acknowledgedEndOnce,
  gateway.nothingIsUnrequested,
  gateway.keysGiveOnePayment,
  gateway.endsNeverChange,
  gateway.reportsAreTrue,
  gateway.listsAreWhole,
  gateway.requestsAreAnswered,
  gateway.pendingRefusalsAreGiven,
  events.webhookTellsEveryChange,
  webhooks.idsNameBodies,
]
const COMPANY = [
  ...UNROBBED,
  ...ANY_GATEWAY,
  gateway.cancelledIsNeverPaid,
  gateway.screeningComesFirst,
  gateway.instantsComeFromTheFloat,
  events.feedMissesNothing,
  treasury.statementsAddUp,
  money.deliveredInTime,
  money.drillsGoAsWritten,
]

/** What is promised in each story of ../stories. */
const MARKET = [market.runWasWhole, market.endedOnce, market.balancesAddUp, market.endsAreTrue, market.routesAreApart, market.healthyRoutesAreOnTime]

export const STORIES = {
  routes: [...MARKET, accounts.keysGiveOnePayment],
  fills: [...MARKET, accounts.keysGiveOnePayment, market.fillersKeepTheirLimit],
  accounts: [...MARKET, ...Object.values(accounts)],
  outages: [
    ...UNROBBED,
    money.deliveredInTime,
    money.twoKeysMoveNothing,
    money.threeKeysAreCapped,
    money.boundIsExact,
    money.rolesAreBounded,
    money.rulesHold,
    ledgers.minorityDoesNothing,
    answers.commandsAreTrue,
    statuses.unsentAreTold,
    ...Object.values(books),
    ...Object.values(merchant),
    webhooks.idsNameBodies,
  ],
  liars: [...UNROBBED, money.deliveredInTime, theft.cheatsGetNowhere],
  laggards: [...UNROBBED, lanes.everyLaneMoves],
  obstacles: [...UNROBBED, ...Object.values(obstacles)],
  changes: [...UNROBBED, ...Object.values(changes)],
  theft: [...INCIDENT, theft.repairEndsOrders, theft.voidsAreExplained],
  upheaval: [...INCIDENT, theft.signersHaltAndReturn],
  partitions: [
    ...UNROBBED,
    ledgers.minorityDoesNothing,
    views.oneBadNodeIsOutvoted,
    ...Object.values(errands),
    ...Object.values(merchant),
    webhooks.idsNameBodies,
  ],
  rivals: [...UNROBBED, sieges.siegesFail],
  flood: [...UNROBBED, errands.paidAsMeant, sieges.noBlockIsTooLarge],
  relapse: [...ALWAYS, ...Object.values(errands), sieges.incidentIsOver, sieges.waitMeansFinal],
  deceit: [...UNROBBED, views.oneBadNodeIsOutvoted, views.nothingIsInvented, errands.paidAsMeant, sieges.falseStateStopsNothing],
  hog: [...UNROBBED, errands.paidAsMeant, sieges.noLaneStarves],
  debts: [...ALWAYS, ...Object.values(debts), money.drillsGoAsWritten],
  move: [
    ...UNROBBED,
    ...Object.values(books),
    money.deliveredInTime,
    ...Object.values(errands),
    move.everythingCarriesOver,
    move.lossIsShared,
    move.thiefGetsNoMoreTime,
    money.drillsGoAsWritten,
  ],
  fees: [...UNROBBED, ...Object.values(errands), sieges.feesStopNothing, money.drillsGoAsWritten],
  regrowth: [...UNROBBED, sieges.shorterBranchStopsNothing],
  blackout: [...UNROBBED, ...Object.values(books), ...Object.values(errands), views.oneBadNodeIsOutvoted, sieges.signersAreMissed, silence.noReadNeedsASigner],
  slips: [...ALWAYS, slips.lateResumeIsUndone, slips.wrongRepairIsMadeGood, slips.struckDebtIsNotOwed, money.drillsGoAsWritten],
  tags: [
    ...ANY_DEPLOYMENT,
    money.supplyIsBacked,
    money.neverPaused,
    money.auditAgrees,
    ...Object.values(errands),
    ...Object.values(tags),
    move.everythingCarriesOver,
    move.thiefGetsNoMoreTime,
    money.drillsGoAsWritten,
  ],
  denials: [...UNROBBED, silence.noReadWaitsForABlock],
  peak: [...UNROBBED, ledgers.minorityDoesNothing, sieges.peakIsCarried],
  gateway: [...COMPANY, ...Object.values(books), gateway.shortFloatKeepsOrder, webhooks.retriesKeepTheRules],
  amnesia: COMPANY,
  repeats: [...UNROBBED, gateway.repeatsPayNothing, gateway.nothingIsUnrequested, money.drillsGoAsWritten],
  payroll: [...UNROBBED, ...Object.values(payrolls), money.deliveredInTime, money.drillsGoAsWritten],
  exodus: [...UNROBBED, move.lossIsShared, move.exitsShareAlike, move.thiefGetsNoMoreTime, money.drillsGoAsWritten],
  surge: [...UNROBBED.filter((check) => check !== statuses.deliveriesAreFound), ...ANY_GATEWAY, sieges.surgeIsCarried],
}

/** Runs checks on a record, and gives for each what it covered and how the promise was broken, if it was. */
export async function judge(record, checks = STORIES[record.story]) {
  if (!record.end.brindle) throw new Error(`the run broke off: ${record.troubles.join('; ')}`)
  const history = record.isMarket ? new Trail(record) : new History(record)
  const verdicts = []
  for (const check of checks) {
    const breaches = []
    const broke = (...parts) => breaches.push(parts.map((part) => (typeof part === 'string' ? part : JSON.stringify(part))).join(' '))
    // A run that broke one promise may lack what another check needs. That must not hide the other verdicts.
    const covered = await Promise.resolve()
      .then(() => check(history, broke))
      .catch((error) => broke('it could not be judged:', error.stack) && 'nothing')
    verdicts.push({ promise: PROMISES.get(check), covered, breaches })
  }
  return verdicts
}
