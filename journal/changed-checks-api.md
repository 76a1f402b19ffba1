# The API's changed tests

When the API began to [answer from its index at once](api-answers.md), 63 tests of `internal/services/api` and `internal/services/api/index` were deleted or changed.
A second model, which had not written that change, compared each with its text at 9d57691. The question was whether every outcome that is
still promised is tested as strictly.

## As strict as before

| Old tests | Outcome | Now |
| --- | --- | --- |
| `TestADenialIsNeverLag`: the database went back, a shorter branch, the same height | A replica denies nothing after a loss, and follows a reorg | `TestADatabaseThatWentBackDeniesNothing`, `TestAReplicaFollowsAReorgThatGainsNoHeight` |
| `outrun_test.go`, most of `renumbered_test.go`, `TestAShorterBranch*`, `TestADroppedBurnIsNotAnnouncedAsItsTwin` | A minted deposit is never called waiting | `held_test.go` has the same histories. It asks for exactly `held` by hash, ID and list, where a 503 passed |
| `TestASoundRepair*`, `TestARepairEndsTheDoubt*`, `TestASoundBridgeNeedsNoSigner*`, `TestSignersThatAreNotHeard*` | Stages need no signer, and a repair ends the doubt | `TestARepairEndsTheHold`, `TestASoundBridgeNeedsNoSignerForItsStages`, `TestAForgeryHoldsOnlyItsLanesUnfinishedTransfers`. No stage reads the set of signers now, so the cases of rotations fall together |
| The 503s for debts in `heirs_`, `spared_`, `struck_` and `answers_test.go` | No end is claimed that the ledger does not show | The same cases must be `unknown`, in lists too |
| `TestOneLiarOfThree*`, `TestWhatALiarInvented*`, `cunning_node_test.go`, `slow_node_test.go`, `large_block_test.go`'s late node | One bad node neither changes an answer nor keeps a replica behind | The same liars. The harness now fails at any lag over 2 s from the sixth second, where a liar had half a minute |
| `TestAReplicaWithAnOldDisk*` | No answer before catching up | More routes, and an empty disk too |
| `TestOneClientsDenials*`, `TestAFewClientsCannotTakeAllOfTheNodes` | A few clients cannot crowd out the rest | The same limits, for `min_block` and for the nodes |
| `TestEveryPendingChangeIsShown`, `TestAnOldSchedule*` | An old schedule is not passed off as current | `behind` in `as_of` |
| `TestReplicasUnderFaults` | A caller sees its payment on every replica | The same faults, with `min_block` |

## Lost, and restored

| Old test | What was missing | Now |
| --- | --- | --- |
| `TestAMintedDepositIsNotCalledReorged` | It had no heir | `TestAMintedDepositIsNotCalledReorgedAsOfItsMint` |
| `TestTwoNodesOfThreeSufficeWhileABlockArrives` | It had no heir | The same name, over HTTP |
| `TestADenialOverHTTPIsChargedForWhatItAsks` | Its heir counted only two kinds of request | `TestAFloodOfLookUpsIsAnsweredWithinTheNodeRate` counts headers too, and has hashes with receipts |
| `TestALookupOutlastsTheArrivalOfItsBlock`, `TestOneLiarOfThreeCannotHaveATransactionCalledFailed` | No heir had nodes at different blocks. A failed transaction could be called `pending` | `TestALiarBesideALateNodeCannotHaveAFailedTransactionCalledPending`, `TestATransactionIsNotCalledPendingAsOfTheBlockThatItFailedIn` |
| `TestASoundBridgeNeedsNoSignerOnceTheSourceIsIndexed`'s lag | Its heirs had lag in one direction, with one delivery. Steady traffic showed as `held` | `TestTwoLedgersDoNotHoldEachOtherBack`, `TestASteadyLagUnderSteadyTrafficHoldsNothing` |

## Withdrawn with their claims

| Old tests | Why |
| --- | --- |
| The rest of `current_test.go`, `claims_test.go`, `young_test.go`, `TestAReplicaThatIsBehindNeverSaysNotFound`, the clock tests | They asked that a 404 be of the newest block, which no reader can know. `TestEveryAnswerNamesItsBlocksAndWaitsForNoOther` and `TestACallerThatPassesMinBlockSeesItsOwnPayment` test what is promised in its place |
| `TestAHaltIsAStall*`, `TestOnlySignersAt*`, `TestACut*`, `TestSignersThatAreABlockBehind*` | A halt and a cut look alike ([api-38](bugs/api-38.md)). `TestAHaltAndACutAreReportedByTheSameTwoFacts` and the tests of the alert rules replace them |
| `TestTheStatusHasTheTime*`, `TestTheStatusHasTheThirdLowest*`, the tests of queued denials in `limit_test.go` and `denial_cost_test.go` | The fields and the queue are gone |

## What now asks for less

- A replica whose nodes are down or lag answers from its last blocks until they are `max_head_age` old. It used to say that it was behind within 2 s.
- A halted ledger is `degraded` at one replica, and only the alert rule calls it a stall. A replica that cannot read a finality tag is `stale` after 30 s, and not `behind`.
- A load balancer that mixes branches is tested only as one node of three. Listed alone, its tag can make a lost branch `final`.
- While one node has just begun to hang and another lacks the newest block, a failed transaction gets the 404 or stays `reorged`. The look-up used to wait.
  `TestTwoNodesSufficeBesideAHungOneWhileABlockArrives` has no heir, and `TestNodesThatHangLeaveTheTrue404` tests the lesser answer.
- If a replica's source lags for longer than it holds a block back, a deposit that was dropped and minted again is `reorged`, which is true of the named block of Ashgrove alone. It used to be a 503.
- `TestOneLiarOfThreeCannotKeepAReplicaBehind` runs for 20 blocks and not 81, and the liar that mixed true heads with false ones is gone. Both were aimed at a
  timer of distrust, and nothing is remembered of a node's lies now.
