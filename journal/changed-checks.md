# Checks that were changed

| Test | Why it changed | The verdict of a second reading |
| --- | --- | --- |
| `TestDivertedEntryIsPausedBeforeItIsFinal` | It sets the old `min_block_time` of 1 s, since the new default convicts by timing first | As strict: the same theft, verdict and limits |
| `TestLossUnderTheDefaultCaps`, and the tests of `count_on_next_slot` | The option was removed | As strict for what is left. The limit of 7,000,000 held only with the option |
| `TestAThiefIsPausedOnStockGeth` | It knows the pause by its new calldata | As strict, and it passes |
| The simulation's check of the monitor's transactions | Its transfer to itself is no pause | Right: that transfer cannot reach the bridge |
| `TestSDKActions`, "refuses what would fail" | The case of a malformed `created` went with the field | As strict: `later_date` shows that the field is ignored |
| `testAPlainTransferDoesNotUseUpAReference`, `testDebtsFromSeveralDaysAreCollectedAtOnce` | They asserted bugs | Right: the tests of contracts-7 and contracts-5 assert the opposite |
| The contracts' invariants | Debts are paid in parts, a gap is passed over, and a sender of batches passes no plain reference | Stricter: a debt's payment counts against the caps, and must use their room. All 37 planted bugs are caught |
| The limits for a deposit and a burn in `lab/gas` | A reference now costs a write | Right, but nothing held a transfer without one to the old limits. A test now does |
| `TestDescribe`'s void rows, and ten tests of the index and the API | They expected an end for a transfer that was not confirmed (clients-1) | Right, and as strict: each gains a source block, and no assertion changed |
| `TestScaleALookupGrowsOnlyWithTheSendersBatches` | Two cases tested `Order.Created`, which is gone | Right: the other cases and limits are unchanged |
| `TestARefundThatIsOwedAndThenPaid` in lab/e2e | A delivery shows a refund inside its deposit (A13) | As strict: it still checks both, and now the refund's ID |
| `TestANodeThatIsBehindAccusesNobody`, `TestTokenLogsThatCannotBeReadAreReported`, `TestTwoEndsOfDifferentBridgesGetNoVerdict` and the audit's `TestScale…` | `Read` without heights became `ReadNewest` | As strict: only the call changed |
| The signer's fixtures, and three tests of its start | A starting signer now waits for a recent block of the destination, so they mine some | As strict: no assertion changed, and the old destination has tests of its own |
| `FuzzNodeReplies` | Each request has a deadline of 100 ms | As strict: the same requests and checks, and one more seed |
| The simulation's reading of a feed | Height checkpoints now come in pages | As strict: it reads every page |
| `startOld`, the year-old bridge of the monitor's scale tests | Its past deliveries had no confirmations, which the review now proves | Right: that history is a theft. But it also hid a step of 126 requests, over the limit of 100. A new test keeps the old history ([monitor-11](bugs/monitor-11.md)) |
| Tests of the index and the API that mine one more block of the source, and the skip in `TestEachEndIsAnnouncedOnceAndFinalOnlyAtDepth` | They expected an end for a transfer that was not confirmed | Right, and as strict: the same expectations |
| `TestAReceiverThatFollowsTheManualKeepsEveryEventThroughReorgs`, `TestAStreamResumesOnAnotherReplicaOrSaysThatItCannot`, `TestAWebhookIsSignedRetriedAndResumed` | Events are voided by hash, and an unseen branch gets a `reorg` | As strict: the same events must stand, and a reorg that is too deep is still a 410 |
| `TestStatusesAndQuotesFollowTheFinalityTag` | Its clock moves with the chain, since blocks from the future are refused | As strict |
| `TestLinksNoServerAndNoMetrics` | It forbade `internal/plumbing/service` and `internal/services/coordinator`, whose servers moved to `internal/plumbing/daemon` | As strict: expvar, pprof, x/net/trace and Prometheus stay forbidden, and it now covers `client/relay` |
| `TestAVoidedTransferExitsByWhoGotTheMoney` | The outcome `owed` exits 1, and no longer 3 | Right: 3 says that the recipient was not paid, and the debt may have been paid since. The code is still exact, and the other rows are unchanged |
| `TestMinorityMakesNoBlocksAndTakesNoTransactions` | It expected a restarted validator to vote with the third dead, which is ledgers-2 | Right, and as strict: it checks the wait, and still needs two of three to make blocks |
| The regressions `chaos-141`, `chaos-170` and `chaos-theft-205` | A validator was lost for good while another restarted (ledgers-2) | Right. Each first form was played once, and failed only with `not_drained` or `fault_failed`, for want of a leader. Each new form still holds its case: a `steal` that has to outlast its time, a `lag` of 62 ms, and a `rotate` among cut-off validators. But in the first two the final loss came after the last delivery, so they now have more traffic after it |
| Chaos's `returnForRestarts` | The same | Right. Of 2,000 seeds of `any`, 867 still lose a validator for good, where 1,061 did, and none loses one beside a restart |
| `TestFollowsBlocksAndReorgs` | The sum of tips is gone. Then its last step, which expected a drop after 30 minutes (ledgers-19), came to expect one for a used nonce | The first is as strict. The second is right too, by a third reading: the drop for age was the bug, and the pool must still end empty and give a reason |
| `TestTransactionIsRefusedOnlyIfNoValidatorCanHoldIt` | It expected a final `nonce too low` with a validator silent (ledgers-6), and now expects that reason in an answer that is not final | Right, and as strict, by a third reading: the reason must still be named, and `TestUsedNonceIsNoRefusalWhileAValidatorIsSilent` shows that the old answer was false |
| `chaos-141` and `chaos-170`, again | They gained 2 s of traffic at 45 s, after the last loss | The traffic is right, and seeds and faults are unchanged. But the longer `duration` moved the deadline from 140 s to 167 s, so `drain` is now 93 s, which puts it back. Both ended within 55 s |
| `TestNoTransactionOrCallGetsAWholeBlocksGas` | It leaves out the original's limit of 6 s between blocks | Not as strict, so ledgers-4 was opened again. `TestSlowestTransactionKeepsNoBlockWaitingForLong` now holds the limit |
| `TestAFastClockIsToldFromStaleNodes` | It expected the state `signing`, which is false when both nodes are delayed alike (signer-12) | Right, but it had stopped checking that each step fails on stale nodes, where there may be nothing to sign. That check is back, and passes |
| The outside check's trick `omitted`, on Ashgrove | The Vault passes over a run with a gap, so the call succeeds | It was wrong, but became looser: any call with no `Delivered` log for lane 0 counted as refused. Now lane 0's cursor must not move, and the logs and cursors must equal those of the same delivery without that run |
| Its `apiOwnsUp`, for the first block after a gap | A replica has 2 s to index a block | Right by api.md, and it excuses only those 2 s. But nothing held a replica to them, so 39 s of Ashgrove could pass for current. A block that has waited 2 s, and the usual 5 s of slack, now fails, and a planted lie shows it |
| Its heights that a shorter branch gave up | A head may then go back | It was wrong, but became looser: those heights were excused before the reorg too. They now count until it is ordered, and a planted lie shows it |
| Its full page of height checkpoints | The feed has pages ([outside-2](bugs/outside-2.md)) | It was wrong, but became looser: nobody asked for the next page, and a longer page was excused too. The reader now asks on, and a longer page fails |
| The 10 s before the dollar's pause in `rivals` | The pause held up the last releases of the siege before it | Right, but the transfers of those 10 s were timed in no siege. They now count with the pause's |
| Its receiver, which voids by hash | The events' format changed | Stricter. It now obeys `final_blocks`, which must not be early |
| Its lists with a `failed` row | A transaction that returned and reverted is no longer `reorged` (F8) | Stricter: each lost transaction allows one row, of the right stage |
| Its sum under a cap, and its wallets' whales | A paid debt spends the caps, and a wallet ordered more than it had | Right. The sum is still exact, and a wallet still draws whales until it has burned 100,000 |
| Its wait for a coordinator after a recovery, and its key for each reorg | A coordinator is not ready before a repair, and a lost reply ordered a second reorg | Right. No check changed, and the 90 s are the same |
| Its stories without a resend, its errands, and its plain orders without a reference | New stories, F4 and contracts-7 | Stricter for the old stories. An errand's recipient is judged by its sum, so the depth of those payments is checked only where a command waited for them. Searches by reference leave out the orders that have none |
| Its `waitMeansFinal`, and the size of its flood | It timed a later pause, and 72,000 deposits do not fit a block of 8 MB | Right. The limit on a reply was halved, so 48,000 still outgrow it |
| `TestResendsWhatReachedNoNodeOrMetAUsedNonce`, in `lab/load` | What was accepted is no longer sent again | As strict, with the same steps. The load is stricter, since a lost transaction now fails the run |
| `TestADroppedBurnIsNotAnnouncedAsItsTwin` | The dropped burn is a 503, where any stage that was not final passed | Right, and stricter: one answer passes, and the events expected are the same |
| `FuzzRequests` | Its deposit is confirmed before it is delivered | Right: an unconfirmed delivery is now a 503, which has its own test. Any other 503 still fails it |
| The API tests' model receiver | It obeys `final_blocks` | Right: that is the manual's rule. It still fails if a `final` is voided, and `TestAReorgThatIsTooDeepVoidsAFinalEvent` shows that one can be |
| The simulation's `patience` and `waiting` | The bound is at most 30 s. An entry whose confirmations a reorg took before a quorum signed it is not due until it is final again | Stricter, and right: no honest signer may sign such an entry, and the drain still waits for it |
| `TestRealChains`, and the simulation's check of reverts | Reverts are bounded beside a standby too. A rehearsal that runs out of gas on a repriced ledger is excused | Stricter: the standby's runs had no bound. No random story is repriced, and the tests that are bound their reverts or their waits |
| The miner of the coordinator's traffic model | It orders by transaction, and can be full | As strict: no limit changed, and blocks are unbounded unless a test says otherwise |
| `TestARetrySpeedsUpOnlyItsAccountsOwnCallsToTheBridge`, `TestARetryGetsAStuckPaymentThrough` | The earlier run's stuck call was arbitrary bytes, or a plain `deposit`, which are now left alone (clients-25). It is a `depositMany` | Right, and as strict: no client sends the old calls, and no assertion changed. The call that the node makes up is now one that only its signature rules out |
| `TestAPlanVoidsWhatAWrongRepairLeftDue` | Its expected failure, with a blank basis on both ends, now passes. The same history with one end alone takes its place | Right, and stricter: it asserts three cases where it asserted one. The random test beside it draws the same dice |
| `TestADepositIsFoundInATransactionWhoseReceiptIsTooLarge` | It was an expected failure (rpc-2) | Right, and stricter: with the same node it must now find the deposit, and what is still open has its own test |
| `TestAFastClockIsToldFromStaleNodes`, again, and the `drain` of `chaos-141` and `chaos-170` | A check and a deadline were put back | Right, and stricter, by reading: 47 s and 93 s make the first deadline of 140 s |
| `TestATransferIsFoundEveryWay`, `TestTheNodesAccountForWhatIsInNoOutbox`, `TestHostileRequestsAreRefused`, `FuzzRequests` | They expected a 404 from a lone node with no new block (api-23), and now list it three times | Right, and as strict: no expectation changed. A lone node's 404 is now checked by ID only, in the next row's test |
| `TestAReplicaBesideACutOffNodeDeniesNothing` | Its lone node makes blocks during the first 404 | As strict: the same 404 and the same 503s, with the clock 24 s after the newest block |
| `TestTheTrueRefundOfADisplacedDepositIsNotStruck` | It was an expected failure | Stricter: the old case is asserted, beside a forged refund, with either ledger indexed first |
| The go-between of the SDK's stuck scenes | It estimated gas at the newest block, and now at the one that the SDK names | Right, since a node does so, and as strict: no assertion changed, and a block still counts for ten |
| `TestEveryLieIsToldAndDoesNoHarm` | It is in `TIMED`, and the liar asks again for a receipt (lab-2) | As strict in what it checks: the scenario and the assertions are unchanged, and only a real receipt counts as evidence. It no longer has the other tiers' load, which it never specified. One of its two failures was not traced |
| The simulation's monitor | It gets a `min_block_time` of 1 s where Ashgrove's blocks are under 12 s apart | Right: the manual requires that, and seed 9200469 was the misconfiguration that [monitor-2](bugs/monitor-2.md) warns of. As strict, since the monitor took 1 s anyway once it had seen such blocks. No test of the monitor's own covered that fallback, so `TestABlockTimeThatTheLedgerHasDisprovedPausesNothing` now does, and fails without it |
| The simulation's check of reverts, for parts | `NothingDelivered` is excused if the batch was doomed, follows a part, and another delivery came first | Right: at seed 9202202 a rival had delivered all of its entries after the block for which it was planned. It excuses one more case, and as for the other races does not check which entries the rival took. A batch that was wrong when planned, with none failing ahead of it, still fails it (as it did for [coordinator-22](bugs/coordinator-22.md)) |
| `TestABridgeFromInitCarriesADollarLikeUSDT` | Anvil loses a gas limit that is set while it mines, so the test sets it until the head has it | As strict, by reading: the same limit and assertions |
| `TestARepairWithABlankBasisSwallowsNoLaterTransfer` | Its body is now shared with the test of recovery-29 | As strict, by reading: the same five cases and assertion |
| The outside check's denied receipts, before a shorter branch | The narrowing of heights above held nodes to blocks that had not been made, and failed `flood` | Made by the second reading. It excuses only a block at a height that a later reorg gave up, and the same record was judged again |
| The outside check's denied receipts | After the tightening above, it held a node to a block that was made after its answer | Right, by reading: a denial is excused only if a reorg gave up that height later, so the surviving block did not yet exist |
| `testADepositThatNeverFitsIsRefunded`, and the invariants' nine tenths | The first fix of contracts-10 let a large transfer use the last tenth | Wrong, since that weakened M13. The fix was undone, and both are restored |
| `testNoCapIsSoLowThatTheLargestTransferNeverFits`, the seeds' least caps, and seven tests with a daily cap of 280,000 or 300,000 | The contracts now refuse a daily cap under 312,500 (contracts-10), so they use that | Made by the second reading. Only the cap changed, and one quoted room that follows from it |
| `TestASmallerCheckpointSizeFreesEntriesThatDoNotFit`, and contracts-8's expected failure | The Minter takes parts, and the honest side now calls `offer` | Right, by reading: the case of too much gas has its own test, and the rival and the assertion are the same |
| The tests of internal/tools/repair that executed a blank or old basis | The contracts refuse those calls | As strict: each requires the refusal, and then keeps its assertions. `TestAPlanVoidsWhatAWrongRepairLeftDue` lost an exception |
| `TestEachBreachIsNamed`, "dollars that vanish", and the tests that read `DebtPaid` | The full audit finds the fall, and the event has a new form and place | Right, and the first is stricter |
| `TestATrueRefundIsNotCalledVoidedBetweenTheTwoEndsRepairs`, `TestANodeIsStillWaitedForAfterTwoReorgs` | Expected failures that now pass (api-30, api-29) | As strict, by reading: the same cases, and the first also requires `Undecided` in the window and not after |
| The API's tests that expect a 404, and now make a block while it waits | They expected a denial with no new block, which is api-27 | Right, and as strict, by reading: the same requests and answers |
| `TestHealth`, "the chains have stopped" | The signers are now heard at the halted tips | Right, by reading: without them the case is the same as a cut, of which `stalled` is false. That case is kept too, and must not be `ok` |
| `TestASenderCannotDrainItsSponsor` | It allows five paid transactions and not three, since a send whose reply times out can add one | Right, by reading: the clients can send once more before a receipt is there, and the same error is required |
| `TestOneLiarOfThreeCannotHaveTheClientCallABurnPaid`, `TestARangeThatEndsAtALaggingNodesHeadAccusesNobody` | Two good nodes of three now give the true answer, where there was none | Stricter, by reading: each demands that answer, and the lone node's case is unchanged |
| `TestPendingFailedAndUnknownAreToldApart`, `TestFinalityByTag` | A ledger without blocks looks cut off, so their clients say that it idles | As strict, by reading: the same stages are required, and the first also requires "cannot tell" without that setting |
| `TestADepositIsFoundWhenItsReceiptAndItsBlockAreTooLarge` | Its stub now serves state, and refuses every query that names no chunk, payment or repair | Right, by reading: the fix needs the state, and the stub refuses more logs than before |
| `TestSequencerCatchUpPausesNothing`, `TestCatchUpAndReorgTogetherPauseNothing` | They deliver a signature from Brindle's stall, which signers now make only where it has one confirmation (monitor-5), so they use that | Right: real signers signed nothing ahead through stalls of 60 s and 90 s, and nothing paused. The second had lost its case for the default confirmations, which `TestHonestMintsAmidShorterBranchesPauseNothing` now has, with shorter branches for its reorg |
| The signer's tests, whose destination now keeps up, and two that give it one confirmation | Signers wait for Brindle (monitor-5) | Right, but weaker, which is the fix's recorded cost: with several confirmations a signer no longer signs deposits without its destination. Keeping the destination close hid [signer-13](bugs/signer-13.md), which has its own test |
| `TestIncidentInTheMonitorsAbsenceIsFound`, and the simulation's garbled monitor | Each lost an exception | Stricter, by reading. A lone node no longer repeats a lie, which the oracle had excused, and three nodes are lied to freely |
| contracts-11's expected failure | Its case, a limit just under the balance, came to pass, and a limit of a 10,000th took its place | Right: the first case was kept as a passing test. Both pass now, with the same limits and the same gas for a call. The random test makes as many calls as the move needs, and another reading found its limits no looser |
| `TestAStandbyStepsInPromptlyAfterFullBlocks` | It loses whichever coordinator leads, since that is no longer the first | Right: losing the standby shows nothing. The times, the space and the limit are the same, and it still shows coordinator-19 |
| The tests that moved to a daily cap of 312,500 | The contracts refuse less | Right, by a further reading: only the cap and one room that follows from it changed. But the fuzz test that the largest transfer passes whenever the whole cap has room was dropped, and a case of it is now contracts-10's expected failure |
| `testFourIdleBlocksPostponeTheAnnouncementOfALargerLane`, and the invariants' forecast | The rule is now four idle blocks for 20 (contracts-22) | Made by the second reading. They follow the new rule, and assert the same |
| The outside check's excuses for silence (N8): the 5 s after one node of three was lost, or began to hang | Requests under way might be lost with it | Wrong: N8 says that one node is no cause, and no manual names it. Both are removed. No record of the fifteen stories needed either |
| Its other excuses for silence | They are new, with N8 | Right for a late block, a reorg, a huge block, a lost majority, a restart and an incident, and for 3 s more beside a hung node, which follow the manuals. A stall of the recorder is no fault of the bridge, and voids the measurement: it hid 23 slow or missing answers in `deceit`, `rivals` and `theft` on an overloaded machine, and `peak` had none. The planted lies pick their moment by these same excuses, so they cannot show that one is too wide |
| Its excuse for a ledger that catches up | In `flood` Brindle's newest block was 18 s old, and a replica said so, as api.md requires | Made by the second reading. It excuses only the time in which the newest block was older than the default `max_head_age`, and was due by the end of a halt that the story ordered: 72 more of that run's 4,658 questions. A third reading, of the code alone, agrees: a story with no halt gets no such excuse |
| The outside check's gaps in a feed, after a fault of the signer's Brindle node | Deposits now wait for that node (monitor-5) | Right, by reading: it is wider, but only as signer.md is. The last 32 heights are still required, which found [outside-8](bugs/outside-8.md), and what was once served is held as before |
| The outside check's lone nodes in `partitions` and `relapse`, its match of an end's recipient, and the planted early end | They ask from the first second of a cut, and the end is 1 ms early | Stricter, by reading |
| The outside check's orders to a closed end, its successor's Vault, its 30 s for a lookup, and its proxies' threads | `move` closes the ends, and a denial now waits for a block | As strict, by reading: only `move` closes an end, and a lookup that timed out at 4 s was not judged at all, where now it is |
| The list of promises, against its version at e7ea31b | Rows were added, and results rewritten | All 104 rows are there, and each promise, source, test of falsehood and list of limits is the same word for word. One limit is wider: X5 now also lets deposits wait for a signer's Brindle node, which is the recorded cost of monitor-5 |
| `TestANodeOfAnIdleLedgerThatIsCutOffDoesNotPassForCurrentWithoutSigners` | It was an expected failure (clients-28) | Stricter, by reading: the same case and four more must give "cannot tell", and what is left has its own test |
| `TestASenderCannotDrainItsSponsor` | It counts from the pending nonce, so that one case's last transaction is not charged to the next | Right, and stricter: the old cases keep their limit of five and their error, and must now pay for one and end before the timeout |
| `TestDeployLeavesNoFileWithTheWrongBlocks` | One empty block no longer earns `makes_empty_blocks` (monitor-22), so it mines 32, a second apart | Right, by reading: its assertions are the same |
| The client's tests of an idle ledger, whose signers give a head's hash | The client compares hashes and not heights (clients-28) | As strict: the same cases and assertions. They fail if two signers are enough, or if the hash is ignored. Asking for a balance only after a right status is stricter, since its error could hide a wrong one |
| The tests of a postponement, and the invariants' forecast, again | The rule is four idle blocks for 20 (contracts-22) | As strict, by a further reading alone: only the rule's numbers changed, both of its edges are still asserted, and the forecast has the contract's new condition |
| `Turns.t.sol`'s tests of the postponement, and the invariants' forecast of it | The rule changed (contracts-22) | As strict, by reading: each block of the postponement and each idle block is still asserted, with the new numbers, and a new test has idle blocks that do not bind |
| `expectLateMints` | The expected failures of contracts-21, coordinator-31 and coordinator-32 could have failed for one late mint, or for a lane that had stopped | Right, by reading: P5 is about the p99, and a lane that hardly moves now fails the test outright |
| The outside check's `remittancesPass` | It charged releases for the dollar's whole pause, which grew from about 12 s to 30 s when `trestle status` began to wait for a new block, and failed at a p99 of 30.4 s. It now charges 12 s of the pause | Right, and as strict as it was with the shortest pause. All 54 releases that took 30 s became final within 2 s of the pause's start, with room under the caps. They and the other 528 that waited went in the second block after the last paused one. No other took over 13.3 s. With delivery times edited, it fails if those that waited come 16 s later (14 s passes), or if a few seconds' releases come 30 s later, whether before the pause, into it or after it. It assumes one pause, as the story has |
| The tests that call `resume`, and `TestCalldataForAMultisig` | It has a second argument (monitor-16) | As strict, by reading: no limit, timing or seed changed. The monitor's tests, the simulation and `lab/e2e` name the true pause. The calldata is now checked for each ledger. `Roles.t.sol` reads the stored word back, and `scripts/mutate` finds that it is guarded |
| `TestHealth`, "they have stopped, and two signers missed the last block" | It hears five signers and not three (api-45) | Weaker, and right: the old replies are also those of a cut, of which `stalled` is false, so "cannot tell" is the only answer that is true of both. But the old case no longer ran as a halt. It does again, as api-38's expected failure `TestAHaltIsAStallThoughTwoSignersAreDownAndTwoLag` |
| `TestACutWithOneSignerIsNoStallThoughTwoOthersLag`, `TestAThawedSignerDoesNotTakeAnOldHeadForThePresent` | Expected failures that now pass (api-45, outside-11). The scripted chain answers `latest` for the second | As strict: the first is a case of `TestOnlySignersAtTheNodesBlockBearOutAStall` with the same heights, and the second has gained two checks. Each fails with its fix undone |
| The API's `TestASlowClockDoesNotHideTheNodesLagWithoutSigners` | It was an expected failure (clients-24), has two more cases, and waits 1 s for a block | As strict: two cases fail if the signers need not be heard, and the third if their time is ignored. By reading, a machine that stalls for that second lets it pass without testing anything |
| `TestABlockFullOfPaidDebtsIsIndexed` | Its body moved into a helper (api-42) | As strict, by reading: the same limit, steps and checks |
| `TestASlowClockDoesNotHideTheLagOfBothLedgers`, the tests of an idle ledger, and the stub node of `huge_receipt_test.go` | Functions were renamed or take a view, and the stub serves receipts (clients-24, -28, -34) | As strict, by reading: the same cases and assertions. The case of three signers that are cut off now has to pass |
| The two tests of a slow clock without signers, and the two of outside-10 | They were expected failures | Stricter: each fails with its fix taken out. The API's waits 1 s for a block and not 20, and accepts any 503, but still failed both without the need for three signers and without their lead |
| The outside check's excuse for silence while three signers are out | It is the recorded cost of clients-24 | Weaker, by reading, and as wide as the manuals now are: it covers a denial, an empty list, a balance and a quote, and no stage. It takes any fault of a signer for an outage of its feed, and no planted lie shows that a stage is not excused |
| The outside check's age of an `as_of` block | A shorter branch has newer blocks at old heights | Right, by reading: `as_of` names only heights. A replica that stays on the old branch is still caught once the next block has long waited |
| Its heights and gaps of a feed after a shorter branch | The old heights were given up, and signer-16 signs before the branch has regrown | Right, by reading: a gap is allowed only above the page's height and once the delivery is final, which is as long as signer.md promises. Three planted lies cover the edges |
| Its `successorIsTold` | A parked payout that was paid later was called unpaid | Right, by reading: only a payment in full to that payee, after the parking, counts, and `owed` after it is now a breach |
| The list of promises, against its version at 560b19e | Results were rewritten | All 117 rows are there, and each promise, source, test of falsehood and limit is the same word for word. N8 allows whatever cause the manuals name, and they name one more (clients-24), which is the new limit X26 |
| The simulation's pace in a backlog (coordinator-43) | It demanded a delivery in blocks before which the coordinator had no step | Right: with the added steps off, seed 84018750 leaves no other block unused but a restart's four. The seed and the story are the same, and the limit is up to 5 s shorter. **But it lost something**: a near standby no longer misses heads, which hid [coordinator-52](bugs/coordinator-52.md). `TestAStandbyThatMissesHeadsSeesThroughASlowRival` now covers that |
| The expected failures of coordinator-19, -24 and -41 and outside-13 | They came to pass | As strict: the same cases and limits, and each fails without its fix. They were too narrow for -19, -41 and outside-13, which have new cases |
| The fake node `onFork` of `TestANodesTagCountsOnlyOnItsOwnBranch` | It gives parent hashes, an empty call and `Parallel` (rpc-35) | As strict: the same fork point, cases and expectations. Two cases fail if a tag is neither checked against the node's branch nor linked |
| `TestDebtsThatAreVoidedAndRestoredAtRandomEndExactly`, and `audittest.World.Waiting` | The body moved into `voidAndRestore`, so that recovery-60 can name three more seeds, and `Waiting` calls `WaitingIn` | As strict, by reading: no line of the test was removed, its seeds are the same, and `Waiting` reads the same contracts at the same tips |
| The coordinator's traffic model: a crowd, the gas of a payout, gas in receipts, and a stranger's use of the Minter's slot | coordinator-50 to -54 | As strict, by reading: the crowd is off and a payout costs 40,000 gas unless a test says otherwise, and the two helpers keep their cases and limits. Losing the slot to a stranger is stricter. One gap: a receipt charges for every entry carried, so none shows the low gas of a batch that a rival has partly done |
| `TestAStandbyStepsInPromptlyAfterFullBlocks` | It is an expected failure again, since its fix is undone ([coordinator-60](bugs/coordinator-60.md)) | As strict, by a second reading: the same case and limit |
| `TestTheTipOfDistantTwinsStaysLevelInBlocksThatAreFarTooSmall` | Its case came to pass with coordinator-60 | That case must now pass, with the same limit. Smaller blocks are the expected failure of coordinator-54. A second reading agrees |
| `TestAPlanRestoresATrueDebtThatWasVoided`, `TestATrueDebtFromBeforeEarlierRepairsIsRestored` and `TestABlockFullOfOneCreditorsDebtsDoesNotPreventARepair` | A plan restores a voided sum, and no longer delivers it again ([recovery-71](bugs/recovery-71.md)). The first two collect the debt before the same check, and the third expects the restoration | As strict, by a second reading: the creditor must end with the same exact balance, `finish` is unchanged, and the third now also checks the creditor and the sum |
| `TestAVoidedDebtSettlesNothing`, and the voided debt of `TestAMissingLogChangesNeitherTheVerdictNorThePlan` | The deposit ends with its restored refund, and no longer with a second mint (recovery-71). The first checks both parties' balances | Right, by a second reading, and as strict: M1 allows one mint or one refund, and both balances are exact, so neither, or both, fails. The outcome is worse for the user: the recipient gets nothing, the sender waits for a debt, and the client calls the deposit `voided` with the outcome `unknown`. Every log is still hidden in turn |
| The tests of recovery-62, -66, -70 (another creditor) and -71, and `TestAnExcessThatWasVoidedAgainIsNotStillOwed` | No plan repeats a payout now, so `repeatByHand` makes that call. The sums that they expect are the same | As strict for the money, by a second reading: each expects the same exact sums, and recovery-71 must now pass. They are other histories, since the old ones need a plan that repeats a payout |
| The tests of recovery-64, -65, -67 and -70 | Their commits only added tests | No line of an existing test was removed. Another reader counted the lines of the three commits that recorded them, and agrees |
| The simulation's check for a gap in the nonces | It accepts a lower nonce that was lost in the same group, and the cancellation of what is already behind the gap (coordinator-70) | Weaker in those two cases, and right: no sender can know of the first, and the second carries no batch. A repeat is outside the group, so any batch behind a known gap still fails. The four planted bugs are found. The old seed is kept |
| The simulation's check for a stall | It leaves out the seconds in which the simulation keeps a needed signer from a new epoch (signer-71) | Weaker by at most 10 s after a repair, and right, by reading: the allowance ends when `Settle` starts, even if that fails or hangs, and it does not reset the count. The staged test's limit is 26 s and not 30. Both planted bugs are found |
| The SDK's `hidden mempool`, and `TestARetryGetsAStuckPaymentThrough` | Its nodes now give a transaction by its hash, and the retry has a new `Trestle` (sdk-4) | As strict, by reading: it expects the same error, from a node that tells more. Its nodes now also say "already known" (sdk-40). A second reading finds that as strict: no assertion or limit changed, only the very same bytes get that answer, as on geth and anvil, and a higher fee still reaches the real node |
| The expected failure of announcements at a base fee that swings, and the invariants' `contest` | The first now passes (contracts-24) | Stricter, by reading: the same fees, length and load, and a limit of 20 s. `contest` makes the same draws. The test of coordinator-33 is unchanged, and its new twin has a batch that waits |
| `TestOneLateNodeLeavesAReplicaCurrentWhileBlocksAreUneven` | It came to pass (outside-15) | As strict, by a second reading: the same six cases, each of which must now pass |
| The fake node `branchNode` | It gives an empty call and `Parallel` (rpc-36) | As strict, by a second reading: no case or expectation changed |
| `TestScaleEarlierIncidentsCostAFewRequestsEach` | Looser: 12 requests for each earlier incident, where it allowed 8, and it wants every incident listed. It demanded that older incidents go unread, which was [recovery-74](bugs/recovery-74.md). The workload and the limit of a minute are the same | Looser, and right, by a second reading: it is the recorded cost of a fix, and no audit can check an incident without reading it. Ten incidents take 119 requests of the 125 allowed, so one more for each fails, where the old limit left four spare. The check of the history is stricter. It has only forged mints, so it does not bound the cost of debts |
| The traffic model's gas limits, and the expected failures of coordinator-41, -53, -61, -63 and outside-14 | Headers state a limit, and the five came to pass | As strict: the same cases and limits, and each fails without the fix. The model has no fee cap, which hid [coordinator-75](bugs/coordinator-75.md) |
| `TestACoordinatorOutbidsATipThatKeepsRising` | A doubling tip came to pass, and a tripling one became outside-12's expected failure | As strict: the old case must pass with the same limit, and the entry said what is left. But the test has no fee cap, and the real case still fails. Its tips under that cap are now an expected failure too |
| The monitor's `resumption`, and three of its tests that now resume `byHand` | A resume names the damage (monitor-34) | As strict: the three send the word that they sent before, with the same steps and limits. The expected failures of monitor-34 to -37 and -61 kept their cases, and fail on the old code. By reading, `TestRandomTheftsAndResumes` has the same draws and oracle |
| `TestAResumeNamesTheOtherLedgersPause`, `TestAForcedResumeNamesNothingOnALiarsWord`, `TestCalldataForAMultisig` and the simulation's admin | They expect or send the new word (monitor-34) | As strict, by reading: each still compares the whole word. The one more that a liar may cause is that of a true earlier state, which used to be zero, and it accepts no shortfall |
| The outside check's excuse for `trestle status` while three signers are out | It is a recorded cost of clients-24, and c9dc23d excused every silence of the command | **Too wide, and narrowed.** client.md still promises an answer for a transfer that is final and not owed. The excuse now ends 5 s after every transfer of the transaction was seen to be final, refunds included. It stays for a debt, even once paid, and after a repair. In `blackout` 34 such questions were asked without signers, and all were answered. Two planted lies cover it |
| The outside check's order of stories | Each waits until it can have two cores | As strict, by a second reading: every story is still played once, with the same limits, and `peak` waits as before. Less crowding is less of a fault that no story ordered. The exports of `move` change nothing |
| Its excuse for silence after the later thefts of `slips` | It was added after an audit took 7.4 s against a limit of 7 s, 10 s after the third theft | **Right for the audit, and too wide for the rest.** audit.md has the audit wait after any theft: until the displaced entry is final, which is up to 20 s there, or for up to 30 s while an end runs. The span is the first theft's, and was not fitted to 7.4 s. That run's record was not at hand, so its wait is put down to this by reading. The excuse also covered statuses, quotes and the health, for no cause that a manual names. It now covers the audit alone. A run at 216cfba needed no excuse there |
| Its rule for a stage at `as_of` | It went by the transfer's number, so it accused a true `confirming` from a lost branch, where that number had gone to another transfer. It now goes by the number that lasted | Of two breaches in a run of `outages`, one was that mistake. The other still fails, and is [outside-21](bugs/outside-21.md). It is stricter where the lasting number is the lower, and a planted lie covers that. As strict, by a second reading: only `confirming` is affected, and the check of statuses still holds its ID to a block that stood. A transfer that no surviving block has may be `confirming` at any cursor, which is true, since it was never delivered |
| Its excuses as narrowed in 2620f0a and 3ee843f, and its rules for a struck debt and for `quorum` after a start | They came with the three rows above | Stricter, by a reader who wrote neither commit. Each excuse is a subset of the one before, `slips` keeps its old checks, and the two rules only add ways to fail. The one for `quorum` says nothing unless all five signers were left alone for 10 s |
| `TestTheTimeIsConfirmedAgainForEachQuestion` | It allowed a proof after 58 to 60 s with a clock 60 s slow, and now wants over 60 and at most 61 s (outside-19) | Stricter: the old range was blocks from before the question, and 61 s is the first after it. The clock and the steps are the same |
| The expected failures of outside-16 to -19 | They now pass | As strict, and each fails without its fix. The first wants each burn's stage, and no longer excuses an error. That of outside-18 checks every step, and its case is among the 49 |
| `TestOnlyDistinctSignersOnOneCheckpointCount` | It polls the feeds of payouts too, before it asks for the list (api-86) | As strict, by a second reading: no expectation changed |
| `TestAnInheritedForgeryThatWasPaidExplainsNoVoidedSum` | One more audit before the plans, through nodes that drop their state ([recovery-78](bugs/recovery-78.md)) | Only added to, by a second reading. The ledgers are up to 200 blocks further on when the plans are made |
| The same test, and `TestABlockFullOfPaymentsToAForgedCreditorDoesNotPreventARepair` | The first also hides each debt log ([recovery-85](bugs/recovery-85.md)), and drops the state in a search for payments too. The second calls `Since` where it called `Before`, and wants the same count | Stricter, by a second reading. The first loses its state no later than before, and still fails without the fix of recovery-78 or -84. The second now has all those logs checked against the state too |
| The expected failures of outside-21 and api-85 | They now pass. The first wants a 503, and has two more cases. The second wants each burn's stage, on both databases | Stricter, by a second reading, and every case fails without its fix. The first allowed a 503 or `minted`, and now only the 503, on three routes. Its swapped deposits differ in amount alone, and it still wants `minted` once indexed. The second's stages imply the old sum of 20 |
| The client's tests of idle ledgers, in `view_test.go` and the SDK's scenes | Where a quiet ledger and a cut look alike, the client cannot tell ([clients-28](bugs/clients-28.md)) | **Looser in one respect, and rightly**: a balance on a quiet ledger was required. No rule can give that one and withhold the cut's, so the old test demanded the bug. The cut cases are stricter, and an answer is still required after a new block. The cost is limit X26 |
| `TestOneBadNodeOfThreeNeitherChangesNorPreventsAnAnswer`, `TestASlowClockDoesNotHideTheNodesLagWithoutSigners` | They get past the wait for a block, or for the time, in another way | As strict, by reading: the same cases, seeds and assertions |
| `TestEveryWaitHasItsReason`, `TestPendingFailedAndUnknownAreToldApart`, `TestEchoesAndSilenceMakeNoQuorum`, `TestFinalityByTag` | A stage needs the signers' time and a new block ([clients-24](bugs/clients-24.md)) | As strict, by reading: each old assertion is still made, of a hint, an error's text or a shorter list of signers, and the first three also demand "cannot tell" |
| The outside check's excuse for a silent `trestle status` | The same | Narrowed further: besides the rule for what is final, the error must say that the time is not confirmed, unless the command was stopped after 12 s. Stricter, by a second reading: both conditions must hold. It first accused three true statuses of `blackout` that had waited for the signers, and so had no error. It now applies only to those that gave no answer, and that record passes, as does one of `debts`. That is right, by a further reading of the rule alone: client.md has such a status wait for the signers. It is excused only for its wait, only while three are out, and never for what is settled, so the rule excuses nothing that it did not before the error was required. That is right, by another reader: client.md allows the wait, and the excuse is still within that of 3ee843f. A second record of `blackout`, with five such waits, passes too |
| Its excuse for a replica's 503 after a forgery | It is the recorded cost of [outside-21](bugs/outside-21.md), which api.md names. In `theft` at 882afc2 it failed two 503s for dropped deposits, 55 and 61 s after the forgery | Right, by a second reading of the rule alone. It excuses only a refusal, and never an answer. It is a little wider than api.md, since it counts from the later ledger's pause, not from the last forgery, and does not compare lanes. Otherwise it is wider by that cost alone: the 503 must give that reason, be for a transaction that is undone or lacks its confirmations, and come within 90 s of the pause, or of a later theft of `slips`. A planted lie covers each of the three conditions. In that record it excuses only those two of 12,496 questions |
| The list of promises, at the fix of clients-28 | K5, K7, Q12 and X26 changed | No promise or test of falsehood changed, only results. The limit X26 is wider, by a stage and an idle ledger, which is that fix's cost |
| `TestAReferencePaysOnceAcrossACrash` | Its 49 payers ran at once, 28 of them as processes, and starved their one node. A client gives up after 4 s, so attempts ended unsent, and the test waited for their transactions. It failed both runs on a crowded core. Beginning such attempts again was tried, and the later steps then failed in the same way. The payers now go seven at a time, and the test looks with one client, as do all that use `newPayers`. It passed alone on one core, and three at once on two | The old test was wrong, and this one is as strict, by a second reading. On one crowded core the old one failed again: two attempts ended unsent with `the node has stopped answering`, which is true, and is the 4 s of client.md. It waited for their transactions all the same. The new one passed on another such core. The payers share no account, and all 98 transactions still meet in the mempool before any block. With the contract's check of a used reference taken out, both tests found the same 25 payers paying twice, and without that of a batch's history the same 14. An attempt that ends before its crash now fails the test. It no longer puts 49 clients on one node at once, for which it had no assertion of its own, and it is slower: 127 s on six shared cores |
| `TestDrillOfAStolenAdmin` | With ten networks on one core, the drill's own `status` commands outlasted the timelock before it had started the guardian, and the thief won four runs of five. The fifth was [clients-64](bugs/clients-64.md). After its first round, the thief now tries to execute only from one timelock after the guardian's start. At that load it then passed four of five. In the other the schedules did not fill in three minutes, and the validators were losing their lead. With five networks a core, it and the drill of a move each passed 15 of 15 | The old test was wrong, by a second reading: it counted its own commands against a guardian that had not started. **The replacement was looser than it needed to be, and is narrowed.** The thief held back for nearly all of the drill, and now does so on a ledger only until the guardian's first transaction is in a block there, or for those 20 s. The first cancellation alone has more time than before. The old, the looser and the narrowed test each failed with a guardian that cancels only once, and with a contract that ignores the timelock. The narrowed one passed five of five under load. Another reading found the narrowing right, and the test as strict as at f22fcdc but for that first cancellation, which has the whole timelock and no longer what the test's own commands left of it. The flood, the limits and the assertions are the same, and the thief tries to execute for at least the timelock of the replacement. A guardian that cancels only once failed it again. It passed 12 of 12 with two networks a core, and 10 of 10 with five. The drill has no reorg that could drop the cancellation which releases the thief. It is still a race in real time: a guardian that is starved for 20 s loses, as at f22fcdc |
| `newest` in `lab/e2e` | It dialled for each read, and failed the test if a busy node missed the 4 s probe. It now dials again. That is the suspected cause of a failure of `TestDrillOfAMoveWithAshgroveFirst`, which three runs on a crowded core did not repeat. With ten networks on one core, that drill can outlast its own six minutes | As strict, by a second reading: it asserts nothing, and a node that stays silent still fails the test. Another reader, of the diff alone, agrees |
| `TestABlockOfALongReplacedBranchIsNotLinked`, and the blocks of `evmtest.Serve` | The expected failure came to pass, through the link that the client uses under a tag (rpc-37). Blocks list their transactions | As strict, by a second reading: the same branches and depth, both old heads, and a client's test that fails if it takes the other link. Its limits allow a header for each block of age, which is rpc-53 |
| `TestADenialOverHTTPIsGivenAgainAndOnlyNearATransaction`, now `…IsGivenOnAQuietLedger` | A new client must give the denial, where it had to say that it cannot tell (rpc-54) | It demanded the bug. A new test shows that a stopped node denies no deposit there. As strict, by a second reading, with the test of rpc-55: the first three rounds are the same, and the old case guarded against that bug. Another reader, of the diff alone, agrees: one expectation changed, and it is still exact |
| `TestAReleaseOnALongReplacedBranchIsNotFinalBehindALoadBalancer` | Its setting moved to a helper, and it has two longer reorgs (rpc-37) | As strict, by a second reading: the first case has the same branches, routing and expectation |
| The two expected failures of monitor-64, and the monitor's `resumption` | They now pass, and the word names the Minter's slack | As strict: the same steps and limits, one more case, and each fails without the fix. `resumption` now takes the whole damage from the code under test, which the admin's tests check by themselves |
| `TestAResumeNamesTheOtherLedgersPause`, `TestAForcedResumeNamesNothingOnALiarsWord` and the simulation's admin | They expect or send the Minter's slack (monitor-63) | As strict: the tests still compare the whole word, and all three work the slack out without the monitor's code |
| `TestAGiftThatBecomesFinalAfterTheLossThatItCoversDoesNotUndoAResume` | The expected failure now passes, with the same steps and limit, and has three more cases (monitor-63) | As strict, by a second reading: the first case is the old one, and the two without a second loss fail without the fix. The other two pass either way, and missed monitor-81 |
| The same test | That fix is undone (monitor-81), so the two cases without a second loss are expected failures again. The other two are unchanged | As strict as at 9eb0e1f, by a second reading: the first case has the same steps, limit and symptom, and the other three are added. The undo is complete: the monitor's code differs from 9eb0e1f only by the fix of monitor-79, whose test passes, and fails without it. With the undone fix put back, both expected failures and all three cases of monitor-81 fail |
| `TestThePaymentOfAnInheritedDebtIsFoundByItsHash`, now `…IsNotDenied` | The expected failure now passes (rpc-61). It demands "cannot tell" and the advice from both clients, still finds the payout by its ID, and has more cases | As strict, by a second reading: it rejects both old symptoms, with receipts and without, and all four cases fail without the fix. It also rejects a client that never denies. It does not demand the payout by that hash, as the old name did but no old assertion. It missed rpc-62 |
| `TestAMintedDepositIsNotShownWaitingAfterADeepReorg` | The expected failure now passes (api-96). It has the same steps, and demands a 503 on three paths, and `minted` once the replica has the new branch | Stricter: the old one took a 503, `minted` or an older block, on one path. It fails without the fix |
| `TestADebtThatASuccessorHasStruckIsNotCalledOwed` and `TestADebtThatASuccessorRestoredAndPaidIsNotCalledVoided` | These expected failures of the index are now tests of the API, with the same steps and more (api-87, api-97). They wanted `voided` and `released`, and now demand a 503, since the fix withholds the answer | As strict against the wrong answer, and each fails without the fix on both databases. They ask for less, since a 503 is not the stage, and no test now wants the index or its events to have that stage. X29 and api-98 say so |
| The expected failure of clients-71 | It wanted `owed`, and now wants "cannot tell", before and after the payment. It has three more cases, and a later burn must keep its status | As strict against a wrong answer, by a second reading: the first case has the old steps, and it fails without the fix. It gives up the answer `owed`, which is the recorded cost |
| The expected failures of clients-74 and api-88 | Both now pass, with the same steps and more cases. The first accepted any stage but `voided` for one refund, and now demands "cannot tell" for the first and `voided` for the second. The other accepted `owed` or the doubt, and now demands the doubt for both burns. `TestAPayoutWhoseDebtWasRestoredIsOwedAgain` also demands no doubt | As strict against the wrong answers, by a second reading. Both fail without the fix, the index's on both databases. They give up the answer `owed`, which is the recorded cost. The first now begins with a gift to the Vault, and the second no longer reads the debt, which does not affect what they catch. The third is stricter |
| `TestASlowClockDoesNotHideTheLagOfBothLedgers` | It waited for a reading of the time since a moment just before its question, which may not count for the question. It failed one of 75 runs under load, and with a pause put between the two. It now waits for the question's own. The cases and assertions are the same | As strict, by a second reading, and the race was the test's. With a pause of 5 ms before the first look, the old test failed with the words that CI saw, and the new one passed ten of ten. It passed 300 runs with the race detector on two crowded cores. Its first assertion is as weak as before: a client that ignores the signers' lead passed it, since that shows only if a second ends during the loop |
| `TestASuccessorsReplicaDoesNotDenyThePaymentOfAnInheritedDebt` | The expected failure now passes (rpc-63). It rejected a 404, and now demands a 503 with the advice, in three cases on both databases | Stricter, by a second reading: the first case has the old steps, an unrelated transaction must still be denied, and all six fail without the fix |
| `TestAHandoverBetweenTwoPaymentsShowsBoth`, now `…IsNotListedInPart` | The expected failure now passes (rpc-62). It took both payouts or "cannot tell", and now demands the latter, with receipts and without | Stricter, by a second reading: the steps are the same, it demands the reason too, and both cases fail without the fix. That reading added the expected failure of rpc-64 to it |
| `TestARestorationDoesNotMakeEachLookUpReadEveryStruckPayout` | The expected failure now passes (api-104), with the same steps and the same limit. Its strike moved into a helper. The expected failure of api-102 has a fifth case | As strict, by a second reading: the helper makes the same calls, the limit is still twice the work, and it fails without the fix. The four old cases of api-102 are unchanged |
| The expected failures of clients-69 and rpc-64 | Both now pass. The first watched a waiting question for 30 s. It now waits until the heads of 0 have been asked for, watches that question and a new one for 1 s, and demands an answer once the heads are back. The second took both payouts or "cannot tell", and now demands the latter with its reason | Stricter, by a second reading, and both fail without the fix. The 1 s is enough, since it begins once the heads of 0 have been asked for: without the fix, both questions were answered at once. It also fails if 0 counts as no answer. The second has the same steps, and one more case |
| `fitful` in the client's tests, and the scripted nodes of `internal/chain/ethrpc` and `internal/services/monitor` | They make no timer for a delay of zero ([checks-1](bugs/checks-1.md)) | As strict, by a second reading: no delay or assertion changed. Without a delay, `fitful` now always gives its head to a call that is cancelled, where it did so by chance. `distantNode` is as it was, and its delays are 250 ms or more |
| `TestTheSignersHeadsShowALagThatTheStampsHide` | Its two signers that understate gave 0, which since clients-69 counts as the highest head. The test then passed with a client that takes one signer's word. They now give 2, and the old case stays under another name | Stricter, by a second reading: the old case is unchanged but for its name. With a client that takes one signer's word, the new case failed, and the other five passed |
| `TestAClockThatIsSetDuringARequestHidesNoLag`, `TestTheSDKJudgesARecipientAtTheNewBlock` | The expected failures now pass (api-106, sdk-58). The first rejected a 404. After the same steps it now gets the deposit's block, and demands a 200. The second has the same scene, and one more | Stricter, by a second reading: the old steps are all there, and the test and both scenes fail without their fixes. No scene has a source whose head lacks the contract, which is clients-80 |
| `TestTheSDKStopsANewContractFromPayingItsOwnAddress` | The expected failure now passes ([clients-80](bugs/clients-80.md)). Its scene moved to a function that clients-81's test shares | As strict, by a second reading: the fake, the steps and the assertion are the same, and it fails without the fix. No scene has code at the head and none at `latest` |
| The expected failures of outside-24, outside-25, api-91 and api-100 | All now pass. The first three have the same steps, and outside-25's also demands that a late block is overdue. That of api-100 now has five feeds, as a real replica must, and demands a 503 for five sets of replies, and `minted` at the end | As strict or stricter, by a second reading: no step or limit of the first three changed, and each of the four fails without its fix. That of api-100 no longer has a replica without signers, which the config refuses. It missed api-116 |
| The expected failure of api-115, and `TestAForgeryShowsOnceMostSigners…`, now `…OnceEverySigner…` | The first now demands a 503 for the same replies. The second demanded `repair` on the word of three signers, or of halted ones that name no head, which is api-115 and api-116. It now demands a 503 with four, and `repair` with five that name a block of the branch | By a second reading, the first is stricter: its steps are the same, and it fails without the fix. The second is as strict about wrong answers, and also fails without it. It rightly no longer demands an answer with two signers unheard, which is the fix's recorded cost. Neither had a replica that lists too few ([api-117](bugs/api-117.md)) |
| The expected failures of clients-81 and sdk-59, and the scene `tag caught up since` | The first two now pass, with the same scenes, and clients-81's has two more. The third demanded a `RefusedError` for a tag that stays behind, which no client can tell from sdk-59's case. It now demands that through a WebSocket, and "not known" with the same reason otherwise | As strict, by a second reading. The first two keep their fakes and assertions, and fail without the fixes. The third still demands the refusal where it can be true, and otherwise the same reason, the exact class and no signature. Its WebSocket is a relabelled fake |
| The expected failures of clients-66, clients-68, clients-77 and clients-79, and `pooled` in the admin's tests | All four now pass, with the same steps. That stub node also lists a block's transactions, from its receipts | As strict, by a second reading: the steps are the same, and each fails with its fix taken out. That of clients-79 left out a call that the client makes, and so missed [clients-89](bugs/clients-89.md). It now makes it. A third reading found that stricter: the assertions are the same, and both cases fail without that fix |
| The expected failures of clients-88 and clients-92, and the test of clients-91 | The first now hides the pause's event too, and its old case passes in `TestAnUrgentCallIsFoundByItsEvent`. The second now demands an end with "cannot tell" and no second transaction, and the call from a second run, where it wanted the call from the first. The third is an expected failure, since its fix was undone ([clients-93](bugs/clients-93.md)), and also demands that the copy is named | By a second reading, the first is as strict: its old case now has to pass. The second asks for less, since a second run may make the call, but also for an end, and for no transaction before it. The third has the same steps, and is rightly an open bug. The old case of the first, and the second, fail without their fixes |
| The SDK's scene `switched chain for a new block` | Its block of the other chain must pass for new. Since [clients-72](bugs/clients-72.md) the stamp is not enough, so the SDK passed it over, and said "not known" for another reason after 120 s. The block now has a higher number too, and the assertion is the same | Less strict, by a second reading: with the higher number it also passed an SDK that compares numbers and not stamps. The block is now below the node's, and stamped 60 s ahead. That fails such an SDK, and one that compares nothing. As strict again, by a third reading: it passes, and failed an SDK that compares numbers |
| The outside check's record of signers that restart with a new config, and N8's rule for a wait | The restarts in `debts`, `theft` and `rivals` were not recorded ([checks-2](bugs/checks-2.md), [checks-3](bugs/checks-3.md)). They now excuse what any kill does, but an outage of the signers no longer excuses the part of a wait that comes after it | Less strict in one way, by a second reading: a restart excused a signer until it gave a head, for up to 90 s. That may now take 10 s ([checks-6](bugs/checks-6.md)). The rule for a wait is stricter than before |
| Its `timeEach` | The clock stops during a barred phase for a transfer that was final in the 5 s before ([checks-4](bugs/checks-4.md)) | Less strict, by a second reading: in `fees` the clock stopped when the phase began, which was once 38 s before the coordinators were killed. It now stops only once that destination is barred ([checks-7](bugs/checks-7.md)). In `regrowth` and `blackout` the phase begins with the fault |
| Its `whileOutrun` | It excuses the 503 of api-96 after a later theft, for that lane, until the source's next block ([checks-5](bugs/checks-5.md)) | As strict but for the cause that api.md names, by a second reading. In a record of `slips` it excused that reason for a waiting transfer of that lane 6 s after the theft, and not 8 s after or 1 s before. It never excused another reason, lane or direction, or a delivered transfer. It does not excuse the longer 503s of api-115 |
| The expected failures of monitor-80, and of monitor-63 for a gift that becomes final | Both now pass, with the same steps. The first also demands no finding, and has two more cases | As strict, but both fixes missed pauses and are undone ([monitor-82](bugs/monitor-82.md), [monitor-83](bugs/monitor-83.md)). The two tests are again what they were, word for word. Two other tests of the first fix went with it, and `TestALossAfterRepairsPausesTheResumedMinter` has losses at the same moments |
| `resumption` in the monitor's tests, `TestAResumeNamesTheOtherLedgersPause` and `TestAForcedResumeNamesNothingOnALiarsWord` | A forced resume now says if the other ledger's cursors are true ([monitor-75](bugs/monitor-75.md)). The helper uses the command's check, and the two tests want that bit. Tests that set `forced` still get a word without it | A second reading: as strict. The two tests still demand the exact word. The bit can only add a pause, so the helper could hide a missed one, but with the old helper every older test still passes |
| The expected failures of api-102 and api-98 | Both now pass, with the same steps. Each of api-102's cases rejected one wrong end, and now demands the exact ends from three receivers, so the one that listened all along is part of the first. Its two look-ups on a successor demanded a 503, and the first now demands `voided`. That of api-98 took `voided` or a 503, and now demands the latter on both databases | As strict, by a second reading, and they fail without the fixes. Each end is now exact. One demand is lower: the live receiver's case wanted `released` for the paid burn, and now wants `unknown`, where the look-up is a 503. The two look-ups that are no longer 503s give true answers |
| `TestADebtThatASuccessorHasStruckIsNotCalledOwed`, `…IsNotCalledReleased` and `TestADebtThatASuccessorRestoredAndPaidIsNotCalledVoided` | The index now reads a successor's repairs (api-98). The first demands `owed` for the burn that the strike spared, and the third `owed` and then `released` for the restored one, where they demanded a 503. The second has one more event, since the strike is final before the payment | As strict, by a second reading: each 503 became the one true stage. But they no longer reached the check of a payment that falls short, which `TestAHiddenStrikeOfASuccessorReleasesNoBurn` now does |
| `testARepairRestoresNoMoreThanRepairsHaveVoided` | It also expects the log of its strike, and the new field in both logs ([api-98](bugs/api-98.md)) | Stricter, by a second reading. It makes the same calls |
| The expected failures of coordinator-100 and -102 | Both now pass, with the same steps and limit. They also demand P5 of the lower lanes | Stricter, by a second reading. Without the fix they fail, at 42 s and 93 s. The demand of the lower lanes is met without the fix too, and only guards against its cost. They have no restarts, which coordinator-100 also named: [coordinator-103](bugs/coordinator-103.md) has that case |
| `TestMakingWayLeavesNoBatchToRevert`, `TestASmallBatchSurvivesAShortDelay` | The expected failures now pass (coordinator-95, -96). Each plays the same seed, and accepts no violation | As strict, by a second reading: the same seeds, and both showed their violation at a541f0c. The first is an expected failure again, as it was, since that fix is undone ([coordinator-98](bugs/coordinator-98.md)). `TestOnlyAbandonedCallsAreCancelled` went with it |
| The expected failure of clients-99 | It now passes, with the same steps, and demands no false "done" at 4,096 s as at 4,095 s | Mechanical |
| The expected failure of api-112 | It now demands the 503 after the same steps, and its rotation is a helper | Stricter, by a second reading: the steps are the same, it demands the 503's reason too, and it fails without the fix |
| `startWitnessed` in the API's tests | Each feed now names its signer ([api-118](bugs/api-118.md)). No step or assertion changed | Mechanical, and not read by another. The test of api-112 still fails without its fix |
| The outside check's `whileOutrun` | It also excuses that 503 from a rotation in an incident to the repair, which is the cost of api-112 ([checks-14](bugs/checks-14.md)). No planted lie was changed, and four were added | By a second reading, as strict as before apart from that cause, which api.md names. The record that failed keeps 17 of 17 checks, and 24 of 24 lies are noticed, the new ones for the right reason |
| `freeAddress` in the daemon's tests | It leaves a closed connection on the port ([checks-13](bugs/checks-13.md)) | As strict, by a second reading: no step or assertion changed, and the new test fails without it |
| Its `waits` | A transfer still waits if its equal was delivered under another number ([checks-14](bugs/checks-14.md)) | Sound, by a second reading: it adds only causes that api.md names. All 8 such deliveries in the record were the thief's, before the repair. No new lie was planted for it |
