# Was the case that first showed each bug run again?

A review of 7c56a28 found 121 bugs, most with a rough test. Those tests were read beside the ones that now stand for them here, or run again. Every test that the table names passed at a53425f,
unless its row says otherwise. The Solidity tests and the reruns ran at 72f3463 with the fix of checks-11, which has the same contracts.

| Result | Rows | Meaning |
| --- | --- | --- |
| ported | 55 | The test has the original's steps, but for what the last column says, and demands at least as much |
| rerun | 27 | The original was also run again, adapted to today's code, and the bug did not show. Those copies are not kept |
| rerun earlier | 10 | The test is smaller than the original. The bug's entry records a rerun of the original, which was not repeated at these commits |
| changed | 12 | The test has other steps or another demand, and the original was not run again |
| no script | 12 | The bug was seen by hand or by reading, and left no test to compare. Only the test here was run |
| open | 2 | The bug is still there, and its Go test is expected to fail |
| not run | 3 | The original was not run again for this table |

| Bug | Original case | Test | Result | Difference from the original |
| --- | --- | --- | --- | --- |
| [ledgers-1](bugs/ledgers-1.md) | Five tests of heartbeats against one validator | `TestDeposedLeaderCommitsNothingThatTheOthersDidNot` and 4 more | rerun | The full disk is a stub. The test of closing has 25 rounds, and was rerun with the original 500 |
| [clients-1](bugs/clients-1.md) | A dropped burn and its twin, through a cut-off or lagging node, in Go and the SDK | `TestADroppedPaymentIsNotTakenForItsTwin`, `TestPayThroughANodeFortySecondsBehindPaysBothParts`, `TestTheSDKNeverCallsADroppedPaymentPaid` | ported | The lagging node catches up at the end, and both parts must be paid |
| [recovery-1](bugs/recovery-1.md) | Four endings of a repair, and then an equal burn | `TestAWrittenOffDeliverySwallowsNoLaterTransfer` | ported | More endings, in both directions |
| [recovery-7](bugs/recovery-7.md) | Three missing logs | `TestAMissingLogChangesNeitherTheVerdictNorThePlan` | changed | **The emptied Vault is asked of `audit --full`.** The default audit no longer lists past losses ([C4](bugs/C4.md)) |
| [ledgers-2](bugs/ledgers-2.md) | An old folder restored in place, or moved back | `TestValidatorThatLostBlocksElectsNobodyWhoLacksThem` | rerun | |
| [signer-1](bugs/signer-1.md) | A stalled TLS connection, crowded out | `TestAStalledTLSConnectionStopsNoListener` | rerun | Its limit is 64 connections, and it was rerun with the original 4,096 |
| [C1](bugs/C1.md) | 72,000 deposits in one block on a network, and then a forgery | `TestScaleOneHugeBlock` and 6 more | rerun | The tests have no network. In the rerun the lab's flooder made the deposits. All were minted, and so was the next, and the audit exited 0 |
| [F6](bugs/F6.md) | The same block, under a replica | `TestScaleLargeBlocksAreReadInPages` | rerun | The test has 1,500 deposits. In the rerun of C1, the replica had the next deposit at once |
| [A1](bugs/A1.md) | A forgery after an unreadable block, in memory and on a network | `TestThiefIsPausedAfterABlockWhoseLogsCannotBeRead` | rerun | Five blocks of forgeries in place of 180, and a pause within 25 s. In the rerun of C1 the Minter was paused after 13 s and 1,200,000 |
| [A9](bugs/A9.md) | One reference, singly and in a batch | `TestAReferencePaysOnceInAnyMix`, `TestTheSDKAnswersForTheOrder` | ported | More ways of sending |
| [A10](bugs/A10.md) | A paid batch or order whose reference is used again | `TestAPaidBatchIsFoundBehindALaterUseOfItsReference`, `TestAnOrderIsFoundWhateverLaterBatchesAskFor` | ported | The client now refuses the reuse, so one test calls the contract |
| [clients-2](bugs/clients-2.md) | A cut-off node, a lost node, and one denial among retries | `TestANodeThatIsCutOffIsNotBelieved`, `TestLosingTheBetterOfTwoNodesIsNoReorg`, `TestANodesDenialCountsOnceHoweverOftenOthersAreRetried` | ported | |
| [clients-4](bugs/clients-4.md) | The advice pasted into `sh`, and empty flags | `TestTheCommandsAdviceToRetryPaysOnce` | ported | The first run is interrupted, where it timed out |
| [clients-5](bugs/clients-5.md) | Two tabs, another account, a closed tab | `TestTheWebAppPaysOnce` | ported | |
| [clients-9](bugs/clients-9.md) | Two orders race under one reference; a pause after sending | `TestAnOrderIsRefusedOnlyIfItCanNoLongerBePaid`, `TestARunThatHasSentSaysNeitherRefusedNorDone` | changed | The second has a stub, where it had a network |
| [clients-10](bugs/clients-10.md) | Two sponsors swapped by a reorg; a stranger's order in the same transaction | `TestARevertedTransactionIsNotTheEndOfItsOrder`, `TestAStrangersTransferIsNotTakenForOurs` | ported | |
| [clients-11a](bugs/clients-11a.md) | A contract wallet redeems to itself | `TestTheWebAppPaysOnlyWhomItShould` | ported | The wallet sends its calls through the contract |
| [clients-11b](bugs/clients-11b.md) | Burns under the references of settled deposits | `TestPayoutServiceSkipsOnlyTheOrdersThatItPaid` | ported | |
| [clients-11c](bugs/clients-11c.md) | A Latin-1 reference, stored as JSON | `TestAnOrderThatIsAcceptedKeepsItsReferenceWhenStored` | ported | No network: the order is refused, which the original allowed |
| [api-8](bugs/api-8.md) | `failed` and `voided`, final and then undone | `TestFinalIsNeverUndone` | ported | `failed` may not be final before the fourth confirmation |
| [api-11](bugs/api-11.md) | A voided debt, and a missing `Voided` log | `TestMoneyThatWasNeverPaidIsNotCalledReleased` | ported | More debts |
| [A11](bugs/A11.md) | A reorg returns `sent`, `delivered` or `final` at its old height | `TestAnEventThatReplacesAVoidOneHasAnotherID` | rerun | The two cases on a network were rerun. **The runs that counted lost events were not**. Their scenario of 42 reorgs passed at c01965f, but without that receiver |
| [api-2](bugs/api-2.md) | A replica comes back after a reorg | `TestAReplicaThatComesBackVoidsNothingTrue` | ported | The receiver keeps to the new rules of api.md |
| [api-9](bugs/api-9.md) | A replica is killed or wiped across a reorg | `TestAReceiverIsToldOfAReorgThatItsReplicaMissed` | ported | The receiver keeps to the new rules of api.md |
| [api-10](bugs/api-10.md) | Clocks 5 s apart | `TestADeliveryIsAnnouncedWhenTheClocksDiffer` | ported | |
| [ledgers-5](bugs/ledgers-5.md) | A deposed leader's entry, on three processes | `TestSnapshotLeavesNoEntryThatMayNotHaveBeenCommitted` | rerun | The test only reads the log |
| [ledgers-6](bugs/ledgers-6.md) | Spending as soon as the funds show | `TestSpendingAtOnceIsNeverRefusedAndThenIncluded` | rerun | |
| [ledgers-10](bugs/ledgers-10.md) | Two validators wiped, and a follower restarted | `TestFollowerOfALostBranchExitsWithTheReason` | rerun | In the rerun the follower exited with the reason, so the original's wait for its status timed out |
| [F4](bugs/F4.md) | Validators restarted singly and all at once; 122 lost in `mixed-peak` | `TestAcceptedTransactionOutlivesARestartOfAllThreeValidators` | rerun | The test halts the ledger. Both cases were rerun with 12 s blocks. `mixed-peak` passed at c01965f: of 323,759 transfers, it lacked only the 6,109 that its reorgs dropped |
| [E1](bugs/E1.md) | Two tests that failed once on a busy machine | `TestLosingTheLeaderCostsSecondsAndNothingElse`, `TestProgramPausesAThiefAndSaysSo` | ported | One run each, on three busy cores |
| [A2](bugs/A2.md) | A lost first bid on stock geth | `TestPauseGetsThroughADifficultNode`, `TestAThiefIsPausedOnStockGeth` | no script | |
| [A3](bugs/A3.md) | A new monitor on a bridge of 30 to 270 days | `TestScaleWipedMonitorOnAYearOldBridgePausesAThiefInTime` | ported | A year, and a pause within 30 s |
| [A4](bugs/A4.md) | A drain after a repair in unequal parts | `TestShortfallIsFoundAfterARepairInUnequalParts` | rerun | It drains 50,000, and was rerun with the original 500,000 |
| [recovery-3](bugs/recovery-3.md) | A forgery in a resume's block, in three ways | `TestTheftInTheBlockOfAResumeIsPausedInTime` | ported | A pause within 30 s, in place of ten minutes |
| [recovery-4](bugs/recovery-4.md) | Backing with one confirmation, for `resume` and the monitor | `TestResumeWaitsUntilTheBackingIsFinal`, `TestShortfallThatAReorgBringsBackIsPaused` | ported | |
| [recovery-2](bugs/recovery-2.md) | 120,000 transfers of nothing on a running ledger | `TestTransfersOfNothingDoNotPreventARepair` | rerun earlier | The test has 20,002, in memory, behind a limit of 10,000 logs |
| [C4](bugs/C4.md) | The audit's memory for 2,000,000 transfers | `TestAYearOldBridgeIsRepairedAndResumedInAFewRequests` | changed | The original only measured, and built a snapshot that is gone. The test bounds requests and bytes |
| [recovery-8](bugs/recovery-8.md) | Reorgs drop a pause, and the first of two calls | `TestAPauseThatWaitsOutlastsAShallowReorg`, `TestADroppedCallIsSentAgainAndWaitOutlastsAnyAllowedReorg` | rerun earlier | The second case is in memory |
| [recovery-9](bugs/recovery-9.md) | A redirect, and a full queue | `TestRedirectedAlertIsNotTakenForDelivered`, `TestAlertThatIsStillFiringOutlastsAnOutageOfTheWebhook` | ported | |
| [recovery-13](bugs/recovery-13.md) | A burn in a lane idle for six months | `TestScaleBurnInAnIdleLaneHoldsUpNoStep` | ported | Another fixture, and the same 100 requests |
| [recovery-10](bugs/recovery-10.md) | One bit flipped in each byte | `TestOneWrongBitOnDiskNeitherCrashesNorPauses` | ported | No flip may be believed |
| [A19](bugs/A19.md) | An early release, and a loss behind a gift, during an absence | `TestEarlyReleaseInTheMonitorsAbsenceIsReported`, `TestLossSmallerThanAGiftFromTheSameAbsenceIsFound` | changed | **The original wanted a pause for the release, and the test wants an alert and no pause**: open as [monitor-15](bugs/monitor-15.md). The loss was rerun as it was, and paused |
| [A7](bugs/A7.md) | A dismissed monitor's bids | `TestDismissedMonitorAlertsAndSendsNothing` | ported | It may send nothing |
| [clients-3](bugs/clients-3.md) | The API names a thief's Vault | `TestTheWebAppPaysOnlyWhomItShould` | ported | No such Vault is deployed, and the wallet may not hear of it |
| [contracts-5](bugs/contracts-5.md) | Three days of forged debts | `testForgedDebtsLeaveTheVaultWithinTheDailyCap` | ported | It goes on paying for a day |
| [contracts-1](bugs/contracts-1.md) | A rival opens and closes each block | `testARivalCannotVoidAnHonestBatchThatLeavesALaneOut`, `TestARivalCannotKeepCoordinatorsFromTheVault` | ported | The first honest batch must land |
| [coordinator-3](bugs/coordinator-3.md) | A stranger delivers all, and then one checkpoint a block | `TestAStrangerCannotKeepBothCoordinatorsIdle` | ported | |
| [ledgers-3](bugs/ledgers-3.md) | One account fills a node's pool behind a gap | `TestNobodyShutsThePoolWithoutPaying` | rerun | The test has no node |
| [ledgers-4](bugs/ledgers-4.md) | A loop on `TSTORE` with a block's gas | `TestNoTransactionOrCallGetsAWholeBlocksGas` | rerun | That transaction is refused. With the most gas allowed, the original passes, at 134 MiB |
| [ledgers-8](bugs/ledgers-8.md) | A batch of 5,000,000 calls | `TestBatchOfMillionsOfCallsCostsANodeLittle` | rerun | |
| [A15](bugs/A15.md) | pprof and expvar on an importer's default mux | `TestLinksNoServerAndNoMetrics` | rerun | The test lists dependencies. A program that imports the client gave 404 for both |
| [signer-9](bugs/signer-9.md) | A key in a closing frame, and an escaped key | `TestAKeyInAClosingFrameIsRedacted`, `TestAnEscapedKeyIsRedacted` | ported | |
| [api-5](bugs/api-5.md) | One client's lists and streams for two minutes at peak | `TestOverlappingReadersCannotFillTheDisk` | rerun earlier | The test has a limit of 1 MiB and no load |
| [api-6](bugs/api-6.md) | One client's 32 streams at peak | `TestOneClientsStreamsStarveNoOther` | rerun earlier | The test has no load |
| [A16](bugs/A16.md) | 4,100 idle connections to a replica | `TestAFloodOfConnectionsCutsNeitherAStreamNorANewcomer` | rerun earlier | The test has no sockets |
| [recovery-6](bugs/recovery-6.md) | A node that is a day behind a theft | `TestANodeThatIsCutOffVouchesForNobody` | ported | |
| [recovery-5](bugs/recovery-5.md) | A lagging node in a reorg of six, in memory and on a network | `TestANodeThatIsBehindDuringAReorgAccusesNobody`, `TestTheAuditOfARunningNetworkAccusesNobodyDuringAReorg` | ported | |
| [api-4](bugs/api-4.md) | A liar's 500 blocks, and its removal | `TestWhatALiarInventedGoesWithTheLiar` | ported | |
| [F1](bugs/F1.md) | The cut-off node answers first | `TestANodeThatIsCutOffIsNotBelieved` | ported | |
| [api-3](bugs/api-3.md) | Four ways to a false 404 | `TestADenialIsNeverLag` | changed | The lagging first node is a fake, where it was an HTTP stub |
| [F3](bugs/F3.md) | A replica cut off with one validator | `TestAReplicaBesideACutOffNodeDeniesNothing` | rerun | The test has no network |
| [A8](bugs/A8.md) | Both coordinators dead for 150 s | `TestNothingIsPromisedWhileTransfersAreStuck` | no script | One deposit in place of 60, with no network or browser |
| [A12](bugs/A12.md) | A voided deposit that was refunded; `cap` after a repair | `TestAVoidedTransferSaysWhoGotTheMoney`, `TestAVoidedTransferSaysWhoGotTheMoneyAndTakesNoRoom` | changed | The stage is still `voided`, which the original forbade. It must now have the outcome `refunded` |
| [A13](bugs/A13.md) | A delivery's hash | `TestADeliveryOrADebtsPaymentIsFoundByItsHash`, `TestATransferIsFoundEveryWay`, `TestThereAndBack` | no script | |
| [F8](bugs/F8.md) | A reorged transaction returns and reverts | `TestAListSaysThatAReorgedTransactionHasFailed` | ported | |
| [api-12a](bugs/api-12a.md) | A reference that looks like a hash | `TestAReferenceThatLooksLikeAHashIsFound` | ported | |
| [api-12b](bugs/api-12b.md) | A batch of 150 moves between two pages | `TestPagesNeitherSkipNorRepeatAcrossAReorg` | ported | The cursor must be refused |
| [api-12c](bugs/api-12c.md) | A Brindle node 4 s late | `TestAnHonestBridgeIsNotReportedAsRobbed` | ported | |
| [A5](bugs/A5.md) | A shorter branch, with a node 0 or 5 s behind | `TestShorterBranchPausesNothing` | ported | |
| [A6](bugs/A6.md) | A sequencer's stall of 60 s, on anvil | `TestSequencerCatchUpPausesNothing` | no script | In memory |
| [recovery-11](bugs/recovery-11.md) | Dust before a resume; a lagging monitor | `TestDustBeforeAResumePausesNothing`, `TestLaggingNodeDoesNotUndoAResumeAfterAnothersPause` | ported | |
| [signer-6](bugs/signer-6.md) | Two starts beside an old destination | `TestAStartBesideAnOldDestinationSignsNothingUntilItHasCaughtUp`, `TestAStartBesideAnOldDestinationDoesNotAnswerForAnEpochLongOver` | ported | It must abstain, and read no log |
| [signer-7](bugs/signer-7.md) | A key that hangs for 30 s | `TestASignerWhoseKeyHangsSaysSo` | ported | |
| [signer-5](bugs/signer-5.md) | Feeds that abstain or have halted | `TestOnlyASignerThatIsSigningCountsAsUp` | ported | |
| [A14](bugs/A14.md) | Usage errors, swapped nodes, a signer that falls behind | `TestThereAndBack`, `TestTheOperatorIsToldWhyTheEpochIsUnknown`, `TestASignerThatFallsBehindSaysSo` | no script | |
| [A20](bugs/A20.md) | Three wrong clocks | `TestAFastClockIsToldFromStaleNodes`, `TestSlowClockAlertDoesNotFlap`, `TestAWrongClockDoesNotStopTheLedger` | no script | |
| [ledgers-13](bugs/ledgers-13.md) | An orphan behind 90,010 blocks | `TestOrphansOutliveTheFreezer` | rerun earlier | The test wakes the freezer by a finalized block |
| [B6](bugs/B6.md) | A loss falls on the last holder | `testALossFallsOnTheLastHolderToLeave`, `TestALossIsSharedAmongHolders` | open | |
| [texts](bugs/texts.md) | Sentences in the documents | | not run | No test reads them. The entry records a reading of each |
| [coordinator-2](bugs/coordinator-2.md) | A token pause of 48 s under geth's cap; C6 and D2 | `TestReleasesResumeAfterATokenPause`, `TestOnlyARivalsDeliveryMakesARevertRaiseTheTip`, `TestFullBlocksBumpWhatIsPendingAndNothingOverlaps`, `TestPeakKeepsP5AtAHighBaseFeeUnderGethsCap` | ported | 36 s to catch up, in place of ten minutes. The full blocks hold fewer batches |
| [coordinator-5](bugs/coordinator-5.md) | A base fee of 260 gwei, and then a higher tip | `TestABatchSentNearAFeeLimitDoesNotStick` | ported | No standby, and two minutes in place of ten |
| [coordinator-4](bugs/coordinator-4.md) | A node that keeps transactions, claims a height, or hangs | `TestOneBadNodeThatKeepsTransactionsStopsNoDelivery`, `TestOneBadNodeThatClaimsToBeAheadStopsNoDelivery`, `TestOneBadNodeThatHangsOnReadsDelaysNoReleaseBeyondThePromise` | ported | The third was run with `TRESTLE_SCALE=full`, for a p99 under a second |
| [C2](bugs/C2.md) | The scenario `far-nodes` | `TestScaleFastBlocksFromAFarNode` | rerun earlier | The test has one signer, in memory |
| [C3](bugs/C3.md) | Hours of backlog behind a capped burn; two idle lanes | `TestScaleAWipedSignerBehindABacklog`, `TestScaleOneCappedTransferWaitsWhileLaneZeroFlows`, `TestIdleLanesDoNotKeepARestartedSignerBehind` | changed | The idle lanes are as they were. The backlog's original drove a follower that is gone. The first test also passed behind 3,000,000 entries |
| [C7](bugs/C7.md) | The scenario `slow-rival` | `TestAStandbyWithTheDefaultLimitsTakesOverFromASlowRival` | rerun earlier | The test has the same rival, in memory |
| [coordinator-1](bugs/coordinator-1.md) | Whales beside remittances, twice; seed 7021712 | `TestRemittancesDoNotWaitBehindWhales`, `TestRemittancesDoNotWaitBehindOneWhale`, `TestNoBatchCountsOnRoomThatARefillCouldGiveToAnother` | changed | The whales are as they were. The seed now plays another story, so the third test stands for it |
| [contracts-4](bugs/contracts-4.md) | A deposit that never fits; demand 11% over the cap | `testADepositThatNeverFitsIsRefunded`, `testFiveDaysOverTheCapMintWhatTheCapAllowsInEveryWindow` | rerun | Three hours in place of a week, and more must be minted |
| [contracts-2](bugs/contracts-2.md) | 80 costly refusals; a costlier token | `testEightyCostlyRefusalsHoldUpNobody`, `testACostlierDollarStillLetsASecondOfPeakOut` | changed | They call `deliverPart`, which is the fix. The originals called `deliver` |
| [contracts-3](bugs/contracts-3.md) | A burn of 250,000 under a burst cap of 277,778; `least-burst` | `TestTheLargestTransferGoesThroughUnderTheLeastBurstCap` | rerun earlier | It must be out within 30 s, in place of twenty minutes |
| [contracts-6](bugs/contracts-6.md) | A lowered burst cap | `testALoweredBurstRefillsInItsRefillTime` | ported | |
| [B7](bugs/B7.md) | A hog leaves a lane out for 300 blocks | `testALaneCannotBeLeftOutOnceTheCapsHaveRoomForItAgain` | rerun | The test has one block. In the rerun, with its demand reversed, both deposits were minted |
| [coordinator-6](bugs/coordinator-6.md) | A count of signatures after two hours' outage | `TestDeliveryStartsAfterALongOutage`, `TestRelayDeliversWhileTheCountOfSignaturesTimesOut` | changed | A shorter outage. No signer serves the original's feed any more |
| [signer-2](bugs/signer-2.md) | Half-dead connections to a node and a feed | `TestAHalfDeadConnectionIsReplaced`, `TestAHalfDeadConnectionToAFeedIsReplaced` | ported | It waits for a call, where it waited for a head |
| [signer-3](bugs/signer-3.md) | A slow request beside a dead spare | `TestASpareNodeThatIsDownFailsNoSlowRequest` | ported | |
| [signer-4](bugs/signer-4.md) | 10,000 logs at 10 Mbit/s | `TestTheProbeSparesAReplyThatIsArriving` | rerun | A tenth of the size and speed, and it was rerun with the original's |
| [signer-10](bugs/signer-10.md) | A frozen node holds a request | `TestARequestEndsWhenItsNodeIsFoundSilent` | ported | |
| [clients-6](bugs/clients-6.md) | A cut-off replica listed first | `TestTheSDKPassesOverAReplicaThatIsBehind` | ported | |
| [clients-7](bugs/clients-7.md) | A reorg drops a batch, or frees earlier nonces | `TestABatchGoesAfterAReorgFreesEarlierNonces`, `TestTheSDKOutlivesAReorg` | ported | |
| [api-7](bugs/api-7.md) | A rebuild of 30 days on a pruned node | `TestARebuildEndsOnAPrunedNode` | ported | SQLite only |
| [api-12d](bugs/api-12d.md) | PostgreSQL comes back empty | `TestADatabaseThatCameBackEmptyIsRebuilt` | ported | |
| [ledgers-7](bugs/ledgers-7.md) | Ten stops of a lagging validator | `TestLaggingValidatorStartsAgainAfterACleanStop` | rerun | |
| [ledgers-9](bugs/ledgers-9.md) | Another ledger's Raft address | `TestRequestReachesOnlyTheValidatorThatItIsFor` | rerun | |
| [ledgers-11](bugs/ledgers-11.md) | Catching up through snapshots | `TestLeaderWaitsForASnapshotThatIsSlowToInstall` | rerun | |
| [ledgers-12](bugs/ledgers-12.md) | One validator lags, and one is dead | `TestLaggingLeaderHandsOverToAValidatorThatIsAlive`, `TestValidatorThatLagsByAnyNumberOfEntriesGoesOnVoting` | rerun | |
| [ledgers-14](bugs/ledgers-14.md) | A missing folder of snapshots | `TestFolderWithoutItsSnapshotsIsRefused` | rerun | |
| [recovery-12](bugs/recovery-12.md) | Blocks of 10,000,000 gas; a stale file | `TestDeployRefusesWhatCannotWork`, `TestDeployLeavesNoFileWithTheWrongBlocks` | changed | `deploy` must pick a checkpoint of 180. The original also delivered one, and measured its gas |
| [D1](bugs/D1.md) | Six new recipients under Amsterdam's prices | `TestRealChains` | no script | In the simulation |
| [D3](bugs/D3.md) | 410 deposits on anvil, with Arbitrum's habits | `TestRealChains` | no script | In the simulation |
| [D4](bugs/D4.md) | A depth of 140 on a pruned node | `TestDeployRefusesWhatCannotWork` | no script | |
| [D5](bugs/D5.md) | USDT in the SDK; a lone burn on an idle chain | `TestABridgeFromInitCarriesADollarLikeUSDT`, `TestRealChains` | no script | A dollar like USDT, and a simulated idle chain |
| [coordinator-7a](bugs/coordinator-7a.md) | A full checkpoint with 8 signatures | `TestAFullCheckpointFitsWithManySignatures` | ported | The default checkpoint now has 360 entries, and had 400 |
| [coordinator-7b](bugs/coordinator-7b.md) | A standby's clock up to an hour ahead | `TestAStandbyStepsInWhateverItsClock` | ported | |
| [F7](bugs/F7.md) | `mixed-peak` on 12 saturated cores | `TestAReorgThatComesWithTheNextBlockCostsOnlyThatBlock` | changed | Late blocks are a limit, and the second must deliver everything. The entry has two later runs of that window |
| [C5](bugs/C5.md) | A look-up's time behind 52,000 deposits | `TestALookUpCostsNoMoreDuringACappedBacklog` | changed | The original only measured. The test counts allocations, behind 2,000 |
| [judge](bugs/judge.md) | `make check-promises` | | rerun | `upheaval` and `outages` passed at 45899b9. The command exited 2, for [checks-14](bugs/checks-14.md) |
| [A17](bugs/A17.md) | Six guards, each removed in turn | `TestARecordSurvivesAPowerCutDuringAndAfterASave` and 6 more | rerun earlier | The tests were run with the guards in place |
| [A18](bugs/A18.md) | A reading of the simulation and the judge | | not run | The entry records the lies and planted bugs that they now catch |
| [sim](bugs/sim.md) | A reading of the simulation | `TestSample` | no script | It passed at 72f3463 with the fix of checks-11, and was not run at a53425f |
| [lab](bugs/lab.md) | A reading of the lab | `TestNeverResendsWhatWasAccepted` and 3 more | no script | |
| [fuzz](bugs/fuzz.md) | A minute of `FuzzNodeReplies` | `FuzzNodeReplies` | rerun | The minute ran 582 inputs, on busy cores |
| [E2](bugs/E2.md) | `make test` on a fresh machine; `go test ./...` on a fresh clone | | not run | The tests of `internal/testrig/tooltest` pass, with a stub of `apt-get`. The entry records the second case, and **the first was never rerun** |
