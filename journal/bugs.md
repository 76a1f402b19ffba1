# Bugs

Every real bug that reached the main branch.

| Bug | How it was found | Test that guards it |
| --- | --- | --- |
| After a reorg a node's "pending" state still held the dropped transactions, so a wallet's gas estimate came out too low and its deposit ran out of gas. | cast's deposit reverted in 6 runs of 6, when it followed a dropped one | `TestWalletsWorkOnAnyNode` |
| A signer or coordinator crashed on a node whose logs disagreed with the contract: the error message read the mirror that had just been thrown away. | Writing the test | `outbox.TestLogsThatDisagreeWithTheContractAreRefused` |
| When a validator was away, failing a batch of forwarded transactions could overwrite those still queued for it: their senders got no verdict, and others got two. | `lab/scenarios/every-fault.toml` on a build with the race detector | `TestGrowingABatchLeavesTheQueueAlone` |
| `depositFor` was once for each recipient, lifetime and reference, where `burnFor` was once for each reference. A retry with a corrected recipient took the owner's dollars twice. | Writing the Go client's retries | `testAReferenceWorksOnceEvenIfTheOrderIsCorrected` |
| The contracts accepted a threshold of 2 of 3, under which two dishonest signers could move money. | A review of the contracts against P4 | `testTheThresholdIsAMajorityOfAtLeastThree` |
| A transaction that two validators accepted, and a leader with a full pool refused, was never offered to the leader again. | Reading the relay against the promise that accepted means included | `ledger.TestTransactionThatOnlyTheLeaderHadNoRoomForIsStillIncluded` |
| A node called a transaction that a reorg had dropped for good "pending", so a wallet waited for ever. | The client's reorg test hung | `client.TestWaitSaysThatAReorgDroppedIt` |
| `SendBatch` took any payment under its first reference for the batch, so a batch whose nonce had gone to that one payment was reported as sent. | Rereading the code | `client.TestBatchesAreSentOnce` |
| The monitor dropped its oldest unproven deliveries first, so a thief who forged in every block stayed ahead of a node that lagged by more than 170 s. | Rereading the bound on memory as a thief would | `monitor.TestBusyThiefCannotStayAheadOfALaggingNode` |
| A coordinator that trickled one checkpoint into each of Ashgrove's blocks held releases up for three blocks. The standby held it only to the first batch that it saw, and once active gave way again whenever its own first batch was beaten. | `lie` by `trickle`, with 12 s blocks | `coordinator.TestATrickleOnTheVaultNeitherKeepsAStandbyAwayNorDrivesItOff` |
| One lying node stopped both coordinators for as long as it lied, though each had two honest nodes: they always asked the quickest, and no signer signed what it showed. | `poison` on a ledger's leader | `coordinator.TestTurnsFromANodeThatDisagreesWithTheSigners` |
| A restarted signer whose read of old logs failed once signed, at the next block, from the little that it had read. That overwrote its record, and the contradiction in it was never seen. | [A hostile review](service-review.md) | `signer.TestNothingIsSignedFromAHalfReadHistory` |
| A node could leave out the oldest logs of a lane unnoticed. The signer then cut checkpoints that nobody else did, or halted for the epoch over nothing. | The same review | `signer.TestBadLogsOnlyDelayLaneCheckpointsAndAreReported`, `signer.TestAReorgThatReplacesTheAnchorButNoEntryIsNoContradiction` |
| A signer acted on a record that a crash had left in one copy only. A second crash then made it forget what it had signed. | The same review | `signer.TestARecordIsInBothCopiesBeforeItIsActedOn` |
| A halt was lost if only the second copy had it, or if the disk was full while the destination's node changed the epoch and changed it back. | The same review | `signer.TestAHaltInEitherCopyCounts`, `signer.TestAnUnsavedHaltOutlivesAnEpochThatComesAndGoes` |
| A destination node that replayed its past made a signer read and sign all of history again. | The same review | `signer.TestADestinationReplayingItsPastIsIgnored` |
| With a node that kept only as much state as the manual asks, a short outage stalled a signer or coordinator until it was 96 blocks behind. | The same review | `signer.TestANodeThatKeepsOnlyTheDeepestLanesStatesIsEnough` |
| A subscription that stopped announcing blocks on a healthy connection left a service on an old head for good. | The same review | `chain.TestASubscriptionThatFallsSilentIsReplaced` |
| The public feed's `reason` gave away the node's address, the data folder's path and whatever the node said. | The same review | `signer.TestOnlyTheOperatorLearnsAddressesAndPaths` |
| The public feed took in uploads, to memory and then to disk, and any number of connections. | The same review | `signer.TestTheFeedReadsNoBody`, `service.TestACrowdOfConnectionsNeitherGrowsNorKeepsOthersOut` |
| A coordinator whose fees had been bid up past its balance never lowered them, and never sent again. | The same review | `txmgr.TestFeesComeBackDownToWhatTheAccountCanPay` |
| One checkpoint that a coordinator did not know hid all later ones in that feed, on every request. | The same review | `coordinator.TestAStrangeCheckpointDoesNotHideThoseAfterIt` |
| A lying signer could put 200 KB of its own text into each of a coordinator's log lines. | The same review | `feed.TestAHostileReplyCostsOneShortError` |
| A forgery in the very block of a resume, if the monitor did not see that block as it came, passed for something that the admin had accepted: an alert, but no pause. | The same review | `monitor.TestForgeryInTheBlockOfAResumeIsFoundLater` |
| A validator took in only 700 transactions a second once its blocks were large. Under the pool's lock it looked each up among the dropped ones on disk, and every miss decompressed the neighbouring key's value, a whole block | `hosts/five-peaks.toml` on separate machines, and a profile | That scenario; `TestRaftLogStaysShortAndWipedNodesReplayEverything` for the set in memory |
| A coordinator 80 ms from its nodes often missed every other Brindle block of a backlog: four reads, one after another, came before each send | The same scenario | `TestABatchWaitsForNoReadAfterAQuorumAndForOneAfterABlock` |
| One head with the block number 2^64-1 made a search of the logs spin for ever: the range's length overflowed to zero, and a page of no blocks was never given up on. The monitor would have hung, on both ledgers. | The simulation's garbling nodes | `chain.TestPagesEndOnTheLongestRange` |
| Once Ashgrove's blocks were full, releases stopped for a minute and more. A node suggests a tip from each block's cheapest transactions, which were the coordinator's own, so it stayed at a thousandth of what users paid, and raising it by half took 17 tries. | `hosts/climb.toml`, at 2,000 + 2,000 a second | `coordinator.TestBumpsTheFeePastTheMedianTipAtOnce` |
| `trestle status` (and by the same call the API) said that an accepted transaction was "replaced or dropped", on the word of the one node of three that lacked it, when the two that held it were out of reach. It was in a block two seconds later. A caller who believed that could pay again with a new batch | `make check-promises` | `chain.TestOneNodeOfThreeCannotDenyATransaction`, and that check |
| The monitor crashed if its node gave a cursor the count 2^64-1: the number of the next entry wrapped to 0 | The simulation, seed 2998 | `judge.TestACursorWithTheLargestCountIsJudgedLikeAnyOther` |
| The lab's `rotate` believed a validator that was cut off, took a change for done before it was final, and waited for ever for a signer that another fault held down. | `chaos`, seed 112 and theft seeds 205 to 207 | `lab/scenarios/regressions`, in `make test-chaos` |
| A short `steal` while both ledgers were down never happened, and failed the run. | `chaos`, seed 141 | `lab/scenarios/regressions/chaos-141.toml` |
| A `lag` of 100 ms ended before the node had answered, and failed the run. | `chaos`, seed 170 | `lab/scenarios/regressions/chaos-170.toml` |
| The API went on saying `reorged`, "unless it returns", of a transaction that had returned and reverted. Whoever waited on it would wait for ever | `make check-promises` | `api.TestAReorgedTransactionThatReturnsAndRevertsHasFailed` |
| A replica that had yet to hear of a shallow reorg told a user that the bridge needed repair, since another entry had been delivered under the number that it knew. The client had the same rule | `make check-promises` | `index.TestANumberTakenFromAnEntryThatIsNotFinalCallsForNoRepair` |
| The ledger's tests failed now and then with "address already in use". Their ports overlapped the networks', and a child that a parallel test was forking could hold a listener that had just been closed. | A failure of `TestBadConfigIsNamedAndCreatesNothing` | None forces the race. The tests now claim their ports, and wait for them to close |
| Commands such as `trestle admin` and `status` believed the first node in their list, even when it was cut off and stale while the others were current. | Chaos, through the lab's `rotate` | `chain.TestACommandIsNotMisledByAStaleFirstNode` |
| One failed request, a 429, a 502 or a lost reply, failed a whole command, and made a polled node count as down. | `make test-anvil` through a bad provider: its first run stopped at `trestle deploy` | That test, and `ethrpc.TestOnlyTransientErrorsAreRetried` |
| A provider's refusal that quotes the caller's API key went, key and all, into logs, `/readyz` and the terminal. | Reading `chain` while writing that provider | `ethrpc.TestAnAPIKeyIsRedactedFromErrors`, and the search for secrets in `make test-anvil` |
| `trestle doctor` took `deployed_at = 0` for a bridge in a genesis block, so a deployer could have turned the check of the constructor from a fault into a warning. | Reading its output on a lab network | The doctor's mistakes in `make test-anvil` |
| An API replica that came back with an old disk answered from it, marked as behind, before it had caught up. | review | `TestAReplicaWithAnOldDiskAnswersNothingUntilItHasCaughtUp` |
| Reading a whole ledger again copied all of its history into the API's orphans, in one transaction. | a benchmark that hung | none; it shows only with millions of rows |
| Paging through the API's lists could skip a transfer: a reorged one and the one that took its place had the same key, and a page that ended between them lost the second. | `make check-promises`: 1 of 19,527 was missing from one replica | `TestAPageMayEndBetweenAnOrphanAndWhatTookItsPlace` |
| At three times peak the leading validator's live heap reached its fixed 1 GiB limit. It ran 1,792 collections where the others ran 150, its blocks took 7 s to build instead of 3, and deposits and releases queued. | `lab/scenarios/triple-peak.toml`, then the nodes' heap profiles | `make bench ONLY=triple-peak` |
| A signed transfer that fitted the caps alone, but not behind those ahead of it, was said to wait for `delivery` and not `cap`, until a delivery had left its lane short. | `make check-promises`, story `obstacles` | `chain.TestTheRoomIsSharedWithAllThatIsAhead`, and that story |
| Importing `client` registered pprof and expvar on the integrator's default mux, which then served their command line, passwords included. | A review | `client.TestLinksNoServerAndNoMetrics` |
| Stock geth refuses a transaction whose gas times max fee is over 1 ETH. The pause opened at 0.8 ETH and only rose, so once its first bid was lost the ledger was never paused, and `doctor` saw nothing wrong. | A review on stock geth | `monitor.TestPauseGetsThroughADifficultNode`, `doctor.TestWhatWouldStopAPauseIsFound`, `anvil.TestAThiefIsPausedOnStockGeth` |
| The pause had a fixed 80,000 gas, which is too little on a rollup that charges for data in gas. | The same review | `monitor.TestPauseGetsThroughADifficultNode` |
| A dismissed monitor sent a reverting pause in every block, each at four times the price, until its balance was gone. | The same review | `monitor.TestDismissedMonitorAlertsAndSendsNothing`, `monitor.TestPausesThatFailOnlyOnTheLedgerCostLittle` |
| While its node took no transactions, the monitor went on raising its tip, and then paid its whole balance for one pause. | Reading the code for the bug above | `monitor.TestFeesDoNotRiseWhileNoBidReachesTheNode` |
| Above a base fee of about 30 gwei, geth's fee cap refused a full batch, and releases stopped until the fee fell. | A review on stock geth | `txmgr.TestFeesFitTheNodesFeeCap`, `coordinator.TestBatchesFitTheNodesFeeCap` |
| With both coordinators dead and deposits stuck for 150 s, the status page was green, a quote promised 5 s, `expected_at` moved forward on each request, and no alert about transfers could fire, because only coordinators reported their backlog. | A review | `api.TestHealth`, `api.TestNothingIsPromisedWhileTransfersAreStuck`, the browser test and `alerts_test.yml` |
| With its node URLs swapped, a signer's `/readyz` said only that the node had not yet told the epoch. The node's error was dropped. | review | `signer.TestTheOperatorIsToldWhyTheEpochIsUnknown` |
| A signer or coordinator that fell ever further behind its node reported that all was well, and logged nothing. | review | `TestASignerThatFallsBehindSaysSo`, `TestACoordinatorThatFallsBehindSaysSo` |
| A signer whose clock was fast abstained for good, and called its node stale. | review | `signer.TestAFastClockIsToldFromStaleNodes` |
| One address with 4,100 idle connections cut other people's event streams. | review | `service.TestAFloodOfConnectionsCutsNeitherAStreamNorANewcomer` |
| Eight addresses could take all of the API's 256 places for streams. | review | `api.TestAFewClientsCannotTakeEveryStream` |
| No test failed without the signer's fsync, its sync of the folder, its order of copies, or its check of a record older than the mirror. | review, by removing each | `TestARecordSurvivesAPowerCutDuringAndAfterASave`, `TestARecordOlderThanTheMirrorIsStillCompared` |
| The outside judge dated a freeze from the signal, forbade the audit to name the refund of a vanished deposit, and took any payment to an unblocked account for the payment of a debt. | `make check-promises`, and review | Eight new lies in `lab/outside/judge/doctor.mjs`; see [outside-runs](outside-runs.md) |
| After a reorg, a replacement event had the ID of the event that the reorg voided, so a receiver that followed the manual dropped it. This happened to `final` after any shallow reorg, to a transaction mined again at the same height and time, and to a branch that came back. | A review | `api.TestAReceiverThatFollowsTheManualKeepsEveryEventThroughReorgs` |
| `voided` read as "paid before the repair", and the runbook said so, although the sender may have been refunded and the recipient got nothing. | A review | `index.TestAVoidedTransferSaysWhoGotTheMoney`, `client.TestAVoidedTransferSaysWhoGotTheMoneyAndTakesNoRoom` |
| Just after a repair, void entries were counted against the caps, so a transfer that fitted was said to wait for `cap`. | A review | `index.TestAVoidedTransferTakesNoRoomUnderTheCaps`, and the same test of the client |
| The API and the web app answered "not found" for a delivery's transaction hash, which is the only hash that a recipient has. | A review | `index.TestADeliveryOrADebtsPaymentIsFoundByItsHash`, `api.TestATransferIsFoundEveryWay`, the browser test |
| The simulation excused eight revert reasons in every disturbed run, so a coordinator that kept sending to a paused inbox passed 1,000 seeds. | A review of the oracle | `sim.TestPlantedBugsAreFound`, with `-plant` |
| The simulation never ran the coordinator's read-ahead, which started a goroutine inside `Step`. | The same review | `sim.TestSample` wants "logs read ahead" |
| One block too large to read stopped a coordinator for good, and so did a backlog that took long to read back. | A review, with 72,000 deposits in one block | `coordinator.TestScaleABacklogDrainsInBoundedMemory` |
| One capped transfer kept every lane's later entries in a coordinator's memory. | A review | `coordinator.TestScaleMemoryIsFlatWhileOneCappedTransferWaits` |
| In full blocks a coordinator sent batches that overlapped its pending ones, and one pause multiplied its tip by 38. | A review | `coordinator.TestFullBlocksBumpWhatIsPendingAndNothingOverlaps`, `TestOnlyARivalsDeliveryMakesARevertRaiseTheTip` |
| A coordinator that delivered a little less than arrived kept the standby idle, and release p99 reached 83 s. | A review | `coordinator.TestAStandbyTakesOverFromARivalOfAnyPace`, `TestAStandbyTakesOverFromARivalThatUsesEveryOtherBlock` |
| With gas for one checkpoint, the new planner could find no small delivery that the Minter accepts, although there was one. | Working through the rule's cases | `coordinator.TestASmallDeliveryEndsAtALaneCheckpointIfNothingElseWouldBeAccepted` |
| A pipelined batch counted on cap room that a refill gave to a large entry in the batch ahead, and reverted with `NothingDelivered`. | The simulation, once each revert needed a cause | `coordinator.TestNoBatchCountsOnRoomThatARefillCouldGiveToAnother` |
| One reference was paid twice when it was sent once in a batch and once in another way, or in two batches. The web app said that trying again was always safe. | A review | `TestAReferencePaysOnceInAnyMix`, `TestAReferencePaysOnceAcrossACrash`, `TestLaggingLogsNeverMakeAPaidReferenceLookUnpaid` |
| Go's `SendBatch` called a paid batch unsent when a later batch had reused its first reference, and its error said to start anew. | A review | `TestAPaidBatchIsFoundBehindALaterUseOfItsReference` |
| `trestle status` did not know a delivery's transaction hash, which is the only one that a recipient has. | A review | `TestThereAndBack`, `client.TestBatchesAreSentOnce` |
| A mistake in the command line exited with code 1, which means "run it again", and a misspelt subcommand such as `admin puase` exited with 0. | A review | `TestThereAndBack` |
| In the lab, a leader whose clock was 25 to 30 s off stopped its ledger for about as long, with no failover. | A review on separate machines | `ledger.TestAWrongClockDoesNotStopTheLedger` |
| On a slow disk, an election's synced writes outlasted the candidate's timeout, so a failover took many rounds or never ended. | `TestLosingTheLeaderCostsSecondsAndNothingElse` on a busy machine, then [delayed fsyncs](ledger-consensus.md#elections-on-a-slow-disk) | `consensus.TestValidatorsWithSlowDisksElectALeader` |
| A candidate lost a round of an election to each pooled connection to a validator that had restarted. | Reading the transport after that failure | `consensus.TestARequestForVotesReachesAValidatorThatHasRestarted` |
| The lab's `Transact` estimated gas on a validator that lacked a block which its caller had seen, and so failed with `BridgeNotPaused()`. | `TestProgramPausesAThiefAndSaysSo` on a busy machine | `network.TestTransactBuildsOnWhatAnotherValidatorHasShown` |
| Batches were pipelined behind one that a cap's refill could revert, and all reverted with it. | The simulation, seed 8544 | None is needed: the Vault no longer has the rule that reverted them |
| A monitor with an empty disk never started on an old bridge with a pruned node. It searched all history for the last resume first, and by then the state that it needed was gone. | A review | `monitor.TestWipedMonitorOnAYearOldBridgePausesAThiefInTime`, `TestHistoryIsReadInBoundedStepsThatSurviveRestarts` |
| A node that refused the logs of pauses and resumes kept the monitor from reading any state. | Fixing the bug above | `monitor.TestStateAlonePausesWhenNoLogsCanBeRead` |
| A repair made in unequal numbers of calls left the two epochs different, which turned the solvency check off for good. | A review | `monitor.TestShortfallIsFoundAfterARepairInUnequalParts` |
| A loss from the vault went unseen if a larger gift had also arrived while the monitor was away. | A review | `monitor.TestLossSmallerThanAGiftFromTheSameAbsenceIsFound`, `TestLossInPrunedBlocksIsSuspectedFromTheTokensLogs` |
| A true release that was delivered early while the monitor was down was never reported. | A review | `monitor.TestEarlyReleaseInTheMonitorsAbsenceIsReported` |
| No test failed without the monitor's check that a head is still canonical after its logs have been read. | A review | `monitor.TestLogsFromAnotherBranchDoNotHideAResume` |
| After one failed log lookup the monitor skipped every later claim in that lane. After a block too large to read, three keys minted 14,400,000 with no pause. | A review, with 72,000 deposits in one block | `monitor.TestThiefIsPausedAfterABlockWhoseLogsCannotBeRead` |
| While one ledger's node failed, the monitor did not judge the other ledger's deliveries, even those that conflicted with final entries that it had already read. | Reading, while fixing the bug above | `monitor.TestForgeryIsPausedByTheLastStateOfANodeThatIsDown` |
| The monitor paused an honest bridge after a reorg to a shorter branch, if its node had not shown the longer one. | The simulation, seed 2903, where it was excused; then a review | `monitor.TestShorterBranchPausesNothing` |
| The monitor paused an honest bridge after a sequencer's stall, because the catch-up blocks carry old timestamps. | A review, on anvil | `monitor.TestSequencerCatchUpPausesNothing` |
| With the monitor's clock 10 s slow, `clock_behind` began and ended with every Ashgrove block. | A review | `monitor.TestSlowClockAlertDoesNotFlap` |
| No test failed if the monitor dated a claim by a clock reading from before it had read the claim. | A review removed the guard | `monitor.TestMonitorFrozenInMidStepPausesNothing` |
| During a reorg, a stand-in node reported each block of the new branch as its head in turn, so a node that had just caught up could report a head from before it started. | The outside check | `ledger.TestTheHeadNeverDipsDuringAReorgOfEqualLength` |
| `make test` failed on a machine whose package lists were empty, found a missing tool only minutes in, and ran timed tests beside whole networks. Parallel tests each ran `npm ci`. | Trying it as a new user | No test. `scripts/install-tool` always starts from empty lists, only `make` installs tools, and `make test-timed` runs alone |
| During a capped backlog, every API look-up added up the queue, and took 281 ms in place of 0.08 ms. | A review | `index.TestALookUpCostsNoMoreDuringACappedBacklog` |
| The API's indexer could not read a block whose logs exceeded one reply, and made two round trips for each block. | A review | `index.TestScaleLargeBlocksAreReadInPages`, `index.TestScaleADistantIndexerCatchesUpAndKeepsUp` |
| One block of 72,000 deposits stopped every signer for good, because a block's logs were only ever read whole. | A review of costs | `signer.TestScaleOneHugeBlock` |
| A signer 500 ms from its node fell behind without limit, because it made three requests for each block, one after another. | The same review | `signer.TestScaleFastBlocksFromAFarNode` |
| A restarted signer never caught up with a long backlog, and one capped transfer kept every lane's entries in its memory. | The same review | `signer.TestScaleAWipedSignerBehindABacklog`, `signer.TestScaleOneCappedTransferWaitsWhileLaneZeroFlows` |
| The audit held all history, about 40 GB for a day of peak, so an old bridge could not be repaired or resumed after a theft. | A review | `audit.TestScaleAYearOldBridgeIsAuditedAndRepaired`, `audit.TestScaleTheReplayResumesAndHoldsNoHistory` |
| One block whose logs exceeded a reply stopped the audit, and so the repair, for good. | A review | `audit.TestScaleOneHugeBlockIsAuditedRepairedAndReplayed` |
| With demand 11% over the daily cap, expired deposits spent the whole cap and nothing was minted (B1). | A review | `testFiveDaysOverTheCapMintWhatTheCapAllowsInEveryWindow` |
| Nobody could stop a stolen admin key, and a signed resume could end a later pause (B2). | A review | `GovernanceTest`, `testAResumeThatWasSignedForOnePauseCannotEndALaterOne` |
| A token that came to need over 200,000 gas locked the Vault for good (B4). | A review | `testATokenThatBecomesCostlierMakesDebtsUntilItIsGivenMoreGas` |
| Fees could not be set at deployment, went to the admin, and a coordinator could not leave dust out (B5). | A review | `testEachTransferPaysItsLanesFeeExactlyAndTheFeeRecipientGetsIt`, `testACoordinatorMayLeaveALaneToOthers` |
| SECURITY.md said that a loss is shared by all holders (B6). | A review | `testALossFallsOnTheLastHolderToLeave` |
| A lane stayed "behind" after the cap had room, so a hog could have its deposits refunded (B7). | A review | `testALaneCannotBeLeftOutOnceTheCapsHaveRoomForItAgain` |
| Lowering the burst cap stalled every lane for over an hour (B8). | A review | `testALoweredBurstRefillsInItsRefillTime` |
| Smart accounts could not use `depositFor`, and a wallet could not show its recipient (B9). | A review | `testASmartAccountNeedsNeitherGasNorAnAllowance`, `testAnAccountsKeyAuthorizesWhateverItsCodeAccepts` |
| A second change of confirmations soon after a rise could make final entries unconfirmed again. | Reading the rule while writing the signer | `testASecondChangeOfConfirmationsWaitsUntilEarlierEntriesAreFinalUnderBothRules` |
| An endorsement of one successor stayed good after the end was closed to another, so the ledgers could move to different bridges. | Reading the contract while writing `endorse` | `testAnEndorsementLapsesWhenTheEndIsClosedAgain`, `lab/model/handover.pml` |
| `trestle admin status` and `repair` read every `Scheduled` log since the deployment. | Asking what each cost grows with | `admin.TestEverySettingIsScheduledShownAndReached`, on a year-old bridge |
| A stolen admin could run the guardian's `cancelAll` out of gas, by filling the schedule after the estimate. | Writing the runbook | `admin.TestAFloodCannotRunACancellationOrAnAcceptanceOutOfGas` |
| `cancel` and `cancel-all` sent nothing to either ledger while one ledger's node was down. | Writing the runbook | `e2e.TestPauseAndCancelDoNotWaitForALedgerThatIsDown` |
| One block of 72,000 deposits blinded the monitor: it read a block's logs whole, so a forgery that stayed inside that block went unproved. | A review | `monitor.TestScaleInsideAHugeBlock` |
| A batch that raced with another way of sending the same reference could pay it twice, and so could a node that left out old logs. | A review. The manuals had listed it as unsafe | `e2e.TestAReferencePaysOnceAcrossACrash`, `e2e.TestRacingProcessesPayAReferenceOnce`, `client.TestNoMissingLogMakesAPaidReferenceLookUnpaid` |
| The clients could not send from a contract account, or deposit from an EIP-7702 account whose delegate rejects its key's signatures. | An audit | `e2e.TestSmartAccountsUseEveryWay` |
| The clients locked a deposit behind a queue that would outlast its deadline. | An audit | `e2e.TestEveryWaitHasItsReason`, `e2e.TestSDKActions` |
| The API's indexer never started behind a provider that limits a log query to fewer than eight blocks. | The release's test through a bad provider | `index.TestAProviderMayLimitALogQueryToAnyRange` |
| A signer signed a false lane checkpoint if its node altered a log whose successor was not in the same reply, as with any batch that fills a chunk. | A second reading of the replaced fault tests | `signer.TestAnAlteredLogThatEndsItsChunkIsNotSigned` |
| A reorg that put a held authorization ahead of its owner's first batch let a later batch pay the same reference again. | A second reading of the contracts | `testAReorgThatRevivesAnAuthorizationVoidsTheBatchThatReplacedIt` |
| A signer that had just started published its newest checkpoint a round trip before the earlier ones. The coordinator never asked for those, so they formed no quorum with a signer that was a few blocks behind. | `make check-promises` | `signer.TestAReaderThatFollowsAStartingSignerMissesNoRecentHeight` |
| With Circle's USDC, a checkpoint of 400 payouts to blocklisted recipients fitted no transaction, so it would have stopped its lane. | Running the test with USDC in place of the stand-in | `gas.TestTheCostliestCheckpointFitsOneTransaction` |
| One missing `DebtPaid` log could make a repair void a true debt, and one missing `Skipped` or `Parked` log could let a forged refund or debt outlive the repair. | A review | `audit.TestAMissingOutcomeOrPaymentIsNotMaskedByAnotherTransfer` |
| Parallel requests used up their retries against a working provider's rate limit, and a rate-limited probe dropped the WebSocket. | A review | `ethrpc.TestParallelRequestsWaitForARateLimit`, `ethrpc.TestARateLimitedProbeKeepsTheConnection` |
| A signer whose node reported 2^64-1 entries signed that count without recording it, because the sum of the counts overflowed. | The simulation | `signer.TestCountsWhoseSumOverflowsAreNotSigned` |
| A search for an entry never asked for fewer than two chunks, so a provider that returns only one stopped the lane for good. | The simulation | `bridge.TestAProviderMayTakeNoMoreThanOneChunk` |
| The coordinator bumped the fee of batches that a rival had delivered, or whose room a reorg had taken, and paid for their reverts. | The simulation | `coordinator.TestABatchThatARivalHasDeliveredIsNotSentAgainAtAHigherFee`, `TestABatchThatHasLostItsRoomIsNotSentAgainAtAHigherFee` |
| While the token was paused, the coordinator paid for further reverts after an abandoned batch, a reorg or a failed `eth_call`. | The simulation | `coordinator.TestSimulatesAfterAnAbandonedBatchIsIncluded`, `TestSimulatesAfterAReorgMakesAnIncludedBatchRevert`, `TestASimulationThatTheNodeFailsIsRepeated`, `TestOnlyOneBatchIsRiskedWhileTheNodeCannotSimulate` |
| After two late blocks in a row, the coordinator planned for a refill that the next block did not have. | The simulation | `coordinator.TestAFewMissedSlotsDoNotPromiseMoreRoom` |
| A signer forgot its provider's limits and the places of entries in each new epoch, which delayed a distant one by over 40 s. | The simulation | `signer.TestANewEpochDoesNotRepeatTheSearchForLaneCheckpoints` |
| A rival at a third of the pace drove the standby off by winning one race after each takeover. | The simulation | `coordinator.TestASlowRivalCannotDriveAStandbyOffTwice` |
| After a reorg undid a delivery, the rewritten relayer needed three live signers to send it again, because it had dropped their signatures. | A second reading of its ported tests | `coordinator.TestResubmitsAfterAReorg` |
| Under Amsterdam, `trestle deploy` failed on a default geth, because a creation costs more gas than the node simulates. | Measuring the creations under that fork | `anvil.TestTheRelease`, `gas.TestTheContractsCanBeCreatedInOneTransaction` |
| Under a finality tag, a signer whose node changed its history in mid-step signed an older block of another branch than its final one. | The simulation | Seed 1000001239 |
| The coordinator panicked when a deep reorg of the destination emptied a lane that a pending batch left out. | The simulation | Seed 1000001180 |
| After a reorg freed a nonce and undid the token's unpausing, the coordinator paid for a batch without simulating it. | The simulation | Seeds 1000000555 and 1000001049 |
| After a reorg had shortened the destination by many blocks, the coordinator did not send a lost batch again until the chain had grown back. | The simulation | Seed 1000003039 |
| An API replica that was catching up read the scheduled changes at an old block, and served that list as current, so it could hide a change. | `make check-promises` | `api.TestEveryPendingChangeIsShown` |
| After a repair, the coordinator kept entries that had been signed on the orphaned branch, and never delivered those that replaced them. | The drill of a too deep reorg | `coordinator.TestARepairDropsEntriesThatWereSignedOnAnOrphanedBranch` |
| `trestle admin replace` gave up when `cancel-all --watch`, which runs with the same key, took its nonce. | The drill of a stolen admin | `e2e.TestDrillOfAStolenAdmin` |
| `trestle deploy` accepted more confirmations than the node kept state for, a chain with no empty blocks, and a token that takes a fee. In the first two cases deposits would have locked money that did not move. | A review on real nodes | `anvil.TestDeployRefusesWhatCannotWork` |
| With a token like USDT, every burn through the SDK threw an error, single deposits failed in both clients, and a batch failed on a leftover allowance. | A review with other tokens | `anvil.TestABridgeFromInitCarriesADollarLikeUSDT` |
| When an order failed several checks, the Go client gave the reason whose reply arrived first, so the same order was refused in different words. | The test failed on a busy machine | `e2e.TestBadOrdersAreRefusedUnsent` |
| A node that left out a `Skipped`, `Parked` or `Voided` log made the client report a transfer as credited. One that left out a `DebtPaid` made it report a paid debt as owed, or name the wrong payment. | A review | `client.TestNoMissingLogChangesWhatBecameOfATransfer` |
| The status of a debt searched every block since the debt arose. | A review | `client.TestADebtsStatusDoesNotGrowWithItsAge` |
| One altered log at the end of a chunk made the monitor pause an honest bridge. | A review | `monitor.TestAnAlteredLogPausesNothing` |
| Sending the call again was not enough: the two commands kept replacing each other's transactions, and the later one always won. | The drill of a stolen admin | `e2e.TestDrillOfAStolenAdmin` |
| When an order had two faults, the client reported whichever check its nodes answered first. | A run on a busy machine | `e2e.TestBadOrdersAreRefusedUnsent` |
| With a fixed 40,000 gas an entry, a few new recipients under Amsterdam's prices stopped all releases. | A review on geth | `sim.TestRealChains`, "a repricing in mid-run" |
| A full payout checkpoint could not be delivered under geth's fee cap at a high base fee, nor where blocks were smaller than it. | A review on geth | `sim.TestRealChains`, `testACheckpointCanBeDeliveredInParts` |
| The coordinator took a rising base fee, and its own pending transactions, for rivals, and raised the tip of every later batch. | Reading | `sim.TestRealChains`, the two cases of the base fee |
| On a ledger that makes no empty blocks, a lone transfer never became final, a cap never refilled, and a lost batch was never sent again. | A review on anvil, and reading | `sim.TestRealChains`, "no blocks while idle" |
| With default settings, the monitor paused an honest ledger with sub-second blocks after a reorg to a shorter branch. | The simulation | `sim.TestRealChains`, "sub-second blocks, with reorgs" |
| The Go client and the SDK answered a node's fee cap with ever higher fees. | Reading | `client.TestAFeeThatTheNodeCapsIsLoweredAndNotBumped`, and the SDK's test |
| If a token limited the size of one transfer, payouts that were only too large together became a debt, which could itself be too large to collect. Whoever submitted the delivery chose whether that happened. | A review | `testATokenThatLimitsOneTransferStillPaysEveryEntry` |
| The SDK took every failure of its node for a reason to bump the fee, so an outage could raise a tip to `maxFeeGwei`. | A review | `e2e.TestSDKActions` |
| A made-up cursor could make an event stream scan all past deliveries. | A review | `api.TestACursorCannotAskForEveryPastFinality` |
