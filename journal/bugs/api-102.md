Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestLookUpsAndEventsSayWhatTheEscrowSaysOfEachDebt$'

# Events and webhooks name the wrong end of a debt that a repair has struck by hand

**How it showed.** It breaks K5 and Q13, and is what the fixes of [clients-71](clients-71.md), [api-88](api-88.md), [api-87](api-87.md) and [api-97](api-97.md) leave.
In each case a look-up is a 503, and the last `final` that a new webhook or a replayed stream has for the burn is wrong. The money is right.

| After a strike by hand | The last `final` says |
| --- | --- |
| A forgery makes the burn good, and that is paid | `voided` |
| Then a second burn of 20 is struck, restored and paid | `voided` for it, and `released` for the first, of 10 |
| It was a successor's, and took the whole inherited debt | `owed` |
| It was a successor's, which then restored and paid the sum | `voided` |

A receiver that makes up for a `voided` payout would pay twice.

**Cause.** An event has the index's stage. Only `readPage` heeds `MayBeMadeGood` and checks a `Bequest`.

**Attempts.** These doubts can last for good, so waiting would stop every stream. Three ways to leave events out were built, and run against this test and the other tests of debts. None was kept.

| Leave out | What happened |
| --- | --- |
| Every event whose transfer has `MayBeMadeGood` or a `Bequest` | The four wrong ends go, but in three cases that burn has no `final` at all, even if it was paid, and in the first it ends as `owed`. A receiver that listens all along still ends with `voided`, which was true when it was sent |
| Those, and every event for the strike of a true payout | That receiver now ends with `owed`, for a burn that was paid. The rest is the same |
| Only the events for a settlement that is in doubt, or that strikes a true payout | No case ends as `voided`, but burns that were paid end as `owed`, and so does the one that a successor struck |

Each swaps a false end for another, or for none, and an event that is passed over never comes again. Each also loses a true event, and so fails `TestADebtThatASuccessorHasStruckIsNotCalledReleased`.
The cause is that a doubt can begin after the last event was sent, and no event takes a stage back.

**Fix.** Every such doubt follows the strike of a true payout, so the event for that strike no longer names an end. It has the stage `unknown`, as has any event whose payout has `MayBeMadeGood`.
No event is left out, and IDs and cursors are as they were. A payout that is plainly restored and paid gets a later `final`, and the manual now says that the latest block's counts.
A successor's strike has an event in its own block ([api-98](api-98.md)). A restoration hides the strike that it undoes, so a reader waits at the strike until the restoration is final.

An event that withdraws a stage was weighed, and not built. It would come after the receiver had made up for the `voided`, and a doubt can begin in a block of either ledger.

**Test.** The four cases, a plain restoration and a successor's sound repair. Each demands the exact ends from a receiver that listens all along, one that two replicas feed, and a replay from an empty disk, by webhook and stream.
No event may call a true burn `voided`. Another test reorgs a restoration away, and fails without the wait. Without the fix, all but the sound repair fail.

**Cost.** Events have a new stage, which look-ups never give. A true debt that stays struck ends as `unknown` in events, though a look-up calls it `voided`. One that was restored is `unknown` until it is paid, for a receiver that heard of the strike.
A reader that has yet to pass a creditor's strike or payment waits for the last lane's confirmations of a later restoration, and Ashgrove's other events wait with it.
Events ask `mayBeRestoredAmiss` again, which is cheap since [api-104](api-104.md). The test of [api-103](api-103.md) passes unchanged.

**Tried against it.** By its author only. Besides the histories of api-98, 80 random ones of ten moves had burns, strikes by hand, forged payouts, plans and payments, for the same three receivers.
No end was `unknown` without a strike by hand. Every other end was the look-up's, except in one history: two burns that were paid and announced as `released` later became 503s, and `unknown` in a replay.
Those histories had no refunds or reorgs, and were not kept.
A second reading saw the tests fail without the fix. It played 300 histories with burns, refunds, forged payouts and deposits, copies, payments and only a plan's repairs, the last 100 with part payments. They had no reorgs.
For all three receivers, every last `final` was the look-up's on two replicas. Struck refunds were in the histories of api-98. An `owed` can outlast a strike, which is [api-108](api-108.md).
By reading, no code of the SDK, the Go client or the web app reads events, and the outside check does not judge the stage of a struck debt's.

**Since the permanent contracts.** The Escrow names the range that it pays, strikes or restores, so this fix and its tests went with the guessing ([the index on those contracts](../index-by-ranges.md)).
