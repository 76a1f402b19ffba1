# Bugs

Every real bug that reached the main branch.

| Bug | How it was found | Test that guards it |
| --- | --- | --- |
| After a reorg a node's "pending" state still held the dropped transactions, so a wallet's gas estimate came out too low and its deposit ran out of gas. | cast's deposit reverted in 6 runs of 6, when it followed a dropped one | `TestWalletsWorkOnAnyNode` |
| A signer or coordinator crashed on a node whose logs disagreed with the contract: the error message read the mirror that had just been thrown away. | Writing the test | `outbox.TestLogsThatDisagreeWithTheContractAreRefused` |
| When a validator was away, failing a batch of forwarded transactions could overwrite those still queued for it: their senders got no verdict, and others got two. | `scenarios/every-fault.toml` on a build with the race detector | `TestGrowingABatchLeavesTheQueueAlone` |
| `depositFor` was once for each recipient, lifetime and reference, where `burnFor` was once for each reference. A retry with a corrected recipient took the owner's dollars twice. | Writing the Go client's retries | `testAReferenceWorksOnceEvenIfTheOrderIsCorrected` |
| The contracts accepted a threshold of 2 of 3, under which two dishonest signers could move money. | A review of the contracts against P4 | `testTheThresholdIsAMajorityOfAtLeastThree` |
| A transaction that two validators accepted, and a leader with a full pool refused, was never offered to the leader again. | Reading the relay against the promise that accepted means included | `ledger.TestTransactionThatOnlyTheLeaderHadNoRoomForIsStillIncluded` |
| A node called a transaction that a reorg had dropped for good "pending", so a wallet waited for ever. | The client's reorg test hung | `client.TestWaitSaysThatAReorgDroppedIt` |
| `SendBatch` took any payment under its first reference for the batch, so a batch whose nonce had gone to that one payment was reported as sent. | Rereading the code | `client.TestBatchesAreSentOnce` |
| The monitor dropped its oldest unproven deliveries first, so a thief who forged in every block stayed ahead of a node that lagged by more than 170 s. | Rereading the bound on memory as a thief would | `monitor.TestBusyThiefCannotStayAheadOfALaggingNode` |
| A coordinator that trickled one checkpoint into each of Ashgrove's blocks held releases up for three blocks. The standby held it only to the first batch that it saw, and once active gave way again whenever its own first batch was beaten. | `lie` by `trickle`, with 12 s blocks | `coordinator.TestATrickleOnTheVaultNeitherKeepsAStandbyAwayNorDrivesItOff` |
| One lying node stopped both coordinators for as long as it lied, though each had two honest nodes: they always asked the quickest, and no signer signed what it showed. | `poison` on a ledger's leader | `coordinator.TestTurnsFromANodeThatShowsWhatNobodySigns` |
| A restarted signer whose read of old logs failed once signed, at the next block, from the little that it had read. That overwrote its record, and the contradiction in it was never seen. | [A hostile review](service-review.md) | `signer.TestNothingIsSignedFromAHalfReadHistory` |
| A node could leave out the oldest logs of a lane unnoticed. The signer then cut checkpoints that nobody else did, or halted for the epoch over nothing. | The same review | `outbox.TestOldLogsOfADeliveredLaneCannotBeLeftOut`, `signer.TestAnOldLogLeftOutIsNoContradiction` |
| A signer acted on a record that a crash had left in one copy only. A second crash then made it forget what it had signed. | The same review | `signer.TestARecordIsInBothCopiesBeforeItIsActedOn` |
| A halt was lost if only the second copy had it, or if the disk was full while the destination's node changed the epoch and changed it back. | The same review | `signer.TestAHaltInEitherCopyCounts`, `signer.TestAnUnsavedHaltOutlivesAnEpochThatComesAndGoes` |
| A destination node that replayed its past made a signer read and sign all of history again. | The same review | `signer.TestADestinationReplayingItsPastIsIgnored` |
| With a node that kept only as much state as the manual asks, a short outage stalled a signer or coordinator until it was 96 blocks behind. | The same review | `outbox.TestTheDeepestLanesWorthOfStateIsEnough` |
| A subscription that stopped announcing blocks on a healthy connection left a service on an old head for good. | The same review | `chain.TestASubscriptionThatFallsSilentIsReplaced` |
| The public feed's `reason` gave away the node's address, the data folder's path and whatever the node said. | The same review | `signer.TestOnlyTheOperatorLearnsAddressesAndPaths` |
| The public feed took in uploads, to memory and then to disk, and any number of connections. | The same review | `signer.TestTheFeedReadsNoBody`, `service.TestACrowdOfConnectionsNeitherGrowsNorKeepsOthersOut` |
| A coordinator whose fees had been bid up past its balance never lowered them, and never sent again. | The same review | `txmgr.TestFeesComeBackDownToWhatTheAccountCanPay` |
| One checkpoint that a coordinator did not know hid all later ones in that feed, on every request. | The same review | `coordinator.TestAStrangeCheckpointDoesNotHideThoseAfterIt` |
| A lying signer could put 200 KB of its own text into each of a coordinator's log lines. | The same review | `feed.TestAHostileReplyCostsOneShortError` |
| A forgery in the very block of a resume, if the monitor did not see that block as it came, passed for something that the admin had accepted: an alert, but no pause. | The same review | `monitor.TestForgeryInTheBlockOfAResumeIsNotTakenForAccepted` |
| A validator took in only 700 transactions a second once its blocks were large. Under the pool's lock it looked each up among the dropped ones on disk, and every miss decompressed the neighbouring key's value, a whole block | `hosts/five-peaks.toml` on separate machines, and a profile | That scenario; `TestRaftLogStaysShortAndWipedNodesReplayEverything` for the set in memory |
| A coordinator 80 ms from its nodes often missed every other Brindle block of a backlog: four reads, one after another, came before each send | The same scenario | `TestTheNextBatchLeavesAfterTwoRoundTrips` |
| One head with the block number 2^64-1 made a search of the logs spin for ever: the range's length overflowed to zero, and a page of no blocks was never given up on. The monitor would have hung, on both ledgers. | The simulation's garbling nodes | `chain.TestPagesEndOnTheLongestRange` |
| Once Ashgrove's blocks were full, releases stopped for a minute and more. A node suggests a tip from each block's cheapest transactions, which were the coordinator's own, so it stayed at a thousandth of what users paid, and raising it by half took 17 tries. | `hosts/climb.toml`, at 2,000 + 2,000 a second | `coordinator.TestOvertakesTheCrowdAtOnceWhenPassedOver` |
| `trestle status` (and by the same call the API) said that an accepted transaction was "replaced or dropped", on the word of the one node of three that lacked it, when the two that held it were out of reach. It was in a block two seconds later. A caller who believed that could pay again with a new batch | `make check-promises` | `chain.TestOneNodeOfThreeCannotDenyATransaction`, and that check |
| The monitor crashed if its node gave a cursor the count 2^64-1: the number of the next entry wrapped to 0 | The simulation, seed 2998 | `judge.TestACursorWithTheLargestCountIsJudgedLikeAnyOther` |
| The lab's `rotate` believed a validator that was cut off, took a change for done before it was final, and waited for ever for a signer that another fault held down. | `chaos`, seed 112 and theft seeds 205 to 207 | `scenarios/regressions`, in `make test-chaos` |
| A short `steal` while both ledgers were down never happened, and failed the run. | `chaos`, seed 141 | `scenarios/regressions/chaos-141.toml` |
| A `lag` of 100 ms ended before the node had answered, and failed the run. | `chaos`, seed 170 | `scenarios/regressions/chaos-170.toml` |
| The API went on saying `reorged`, "unless it returns", of a transaction that had returned and reverted. Whoever waited on it would wait for ever | `make check-promises` | `api.TestAReorgedTransactionThatReturnsAndRevertsHasFailed` |
| A replica that had yet to hear of a shallow reorg told a user that the bridge needed repair, since another entry had been delivered under the number that it knew. The client had the same rule | `make check-promises` | `index.TestANumberTakenFromAnEntryThatIsNotFinalCallsForNoRepair` |
| The ledger's tests failed now and then with "address already in use". Their ports overlapped the networks', and a child that a parallel test was forking could hold a listener that had just been closed. | A failure of `TestBadConfigIsNamedAndCreatesNothing` | None forces the race. The tests now claim their ports, and wait for them to close |
| Commands such as `trestle admin` and `status` believed the first node in their list, even when it was cut off and stale while the others were current. | Chaos, through the lab's `rotate` | `chain.TestACommandIsNotMisledByAStaleFirstNode` |
| One failed request, a 429, a 502 or a lost reply, failed a whole command, and made a polled node count as down. | `make test-anvil` through a bad provider: its first run stopped at `trestle deploy` | That test, and `chain.TestOnlyPassingTroubleIsTriedAgain` |
| A provider's refusal that quotes the caller's API key went, key and all, into logs, `/readyz` and the terminal. | Reading `chain` while writing that provider | `chain.TestARefusalThatQuotesTheKeyIsClearedOfIt`, and the search for secrets in `make test-anvil` |
| `trestle doctor` took `deployed_at = 0` for a bridge in a genesis block, so a deployer could have turned the check of the constructor from a fault into a warning. | Reading its output on a lab network | The doctor's mistakes in `make test-anvil` |
| An API replica that came back with an old disk answered from it, marked as behind, before it had caught up. | review | `TestAReplicaWithAnOldDiskAnswersNothingUntilItHasCaughtUp` |
| Reading a whole ledger again copied all of its history into the API's orphans, in one transaction. | a benchmark that hung | none; it shows only with millions of rows |
| Paging through the API's lists could skip a transfer: a reorged one and the one that took its place had the same key, and a page that ended between them lost the second. | `make check-promises`: 1 of 19,527 was missing from one replica | `TestAPageMayEndBetweenAnOrphanAndWhatTookItsPlace` |
| At three times peak the leading validator's live heap reached its fixed 1 GiB limit. It ran 1,792 collections where the others ran 150, its blocks took 7 s to build instead of 3, and deposits and releases queued. | `scenarios/triple-peak.toml`, then the nodes' heap profiles | `make bench ONLY=triple-peak` |
| A signed transfer that fitted the caps alone, but not behind those ahead of it, was said to wait for `delivery` and not `cap`, until a delivery had left its lane short. | `make check-promises`, story `obstacles` | `chain.TestTheRoomIsSharedWithAllThatIsAhead`, and that story |
