Status: open
Test: go test ./client -count 1 -run '^TestALedgerThatStampsAheadHidesNoLag$'

# A ledger that stamps its blocks ahead hides as much lag

**How it shows.** It breaks K15. In a second reading of [outside-19](outside-19.md), with the client's rule alone. Brindle stamps each block 2 s ahead, and the nodes get it 2.7 s late.
A block from before a transfer then proves it absent. By reading, the SDK's balances and refusals, the audit and the admin have the same limit. An API replica's denial already waits for the signers' heights, as it last heard them.

**Cause.** Only its stamp shows that a block was made after the question. In their headers, these nodes look like current nodes of a ledger whose clock is right.

**Fix, in part.** With the time, the client now asks each signer for its head of each ledger. A block proves nothing until three signers were no further on after the question, or all if fewer are listed.
While three honest signers answer and are current, two liars can neither get an old block accepted nor a new one refused. If fewer than three give a head, the stamp alone counts, as it does for a payment without signers.

**The audit and the admin** use the same heads if `--config` lists the signers, before a verdict, a status, or leaving a ledger alone. Since the signers may be the thieves, they can only delay that:
a block that is stamped 30 s after the question counts without them, and on a ledger that idles they are ignored after 30 s. A pause and the cancellations that are sent do not wait. A halted signer lags, and so holds up nothing.

**The SDK** gets the third lowest head from the API's status, as `signers_head`, with its age. It takes the first that was asked for after the question, and waits for that block, or for one that is stamped 30 s later.

**Still open** if three signers lag as the nodes do, or lie, or one lags and two lie. By reading, a signer that has halted reads no more heads, and so lags. For the audit, the admin and the SDK, it is also open where no three signers are heard with a head, as by the flags,
and on a ledger that stamps over 30 s ahead. A longer limit would let thieves hold up a recovery for as long, and without one they could stop it.

**No witness can close it.** Take a ledger that stamps truly, with current nodes. Then take the same ledger made 2 s earlier, with the same stamps, and with every node's copy 2 s late, the signers' too.
The client reads the same bytes at the same times, and only in the second is there a block that it has not seen. A margin would delay every answer, and only move the limit. A block that depends on the question would tell them apart, but a status has no key ([clients-24](clients-24.md)).

**Test.** That case, as an expected failure. `TestTheSignersHeadsShowALagThatTheStampsHide` has the part that is fixed, also with two signers that understate, overstate or hang. It failed without the fix.
So did both cases of `TestTheSignersHeadsShowTheAdminALagThatTheStampsHide`. `TestSignersThatOverstateTheirHeadsOnlyDelayTheAdmin` has the limit, and `TestTheSDKWaitsForTheSignersHead` in `lab/e2e` has the SDK, with a fake node and API.

**Cost.** Each comparison of the time takes three requests to each signer, and not one. By reading, an answer that is not final waits until the nodes have the signers' block. After a reorg to a shorter branch it waits about 10 s more ([clients-73](clients-73.md)).
While fewer than three honest signers answer, one that overstates its head can withhold such an answer, as one with a fast clock already could.
It can then delay the audit, the admin and the SDK by 30 s, and so can a reorg to a shorter branch. On a ledger that idles, or with a `maxHeadAge` of 30 s or less, the SDK then cannot tell.
The first two make two more requests to each signer. The SDK makes one or more to the API, and by reading waits up to 3 s longer beside a slow signer. The API's status has a new field.

**Tried against it.** The client's tests, and those of `lab/e2e` for the client and the commands. A second reading found [clients-73](clients-73.md). Before that was fixed, it ran the SDK's tests in `lab/e2e` and `TestARecoveryAndAMoveOnAnIdleLedger`, which passed.
It has had no run on a real ledger that stamps ahead.
In a second reading of the audit's, the admin's and the SDK's part, their tests failed with it taken out, and `TestTheAuditAndTheAdminGetTheSignersHeadOfEachLedger` was added for the commands' wiring.
With a fake node and API, the SDK answered at once without `signers_head`, after 3 s with a slow signer, and after 31 s with an overstated head. With that and a `maxHeadAge` over 300 it said "not known" after 30 s, even on a busy ledger.
By reading, an overstated head takes three signers that lie or give none, or the API, which can withhold the time anyway. Only a balance and a refusal wait, so no payment is held up that the first look allows.
