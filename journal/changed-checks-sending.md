# The tests of sending that were deleted or changed

Sending, the admin's commands and the audit's choice of blocks were rebuilt after 9d57691 ([one-sending-loop](one-sending-loop.md), [admin-sending](admin-sending.md), [audit-at-once](audit-at-once.md)).
A model that wrote none of that compared each old test with what replaced it, and asked whether every outcome that is still promised is tested as strictly.

## What now asks for less

| Before | Now | Why that stands |
| --- | --- | --- |
| A retry sped up its own earlier run's stuck payment, and left a stranger's alone | A command waits and names `--replace-pending`. A Go client cancels either | No node shows whose transaction it is ([clients-13](bugs/clients-13.md)) |
| An admin's call that lost its nonce went on with another | It exits with `cannot tell`, and needs a second run | Going on made calls twice ([clients-87](bugs/clients-87.md)) |
| A pause or a cancellation whose receipt was withheld was found in its block, and never repeated | It is repeated if a resume, or a new change, comes within its wait. If the ledger needs no call and no receipt comes, it exits with `cannot tell` | The state alone cannot tell that from lag ([clients-88](bugs/clients-88.md)) |
| An admin's call replaced a stuck transaction after three blocks or 15 s, and filled a gap | After six blocks or 30 s, and only with the flag. A pause is as fast as before | It could cancel a pause |
| With one of two nodes down, a pause was reported as done | It is sent, and reported only when both show it | One rule for every reader |
| A pause's wait was right through one URL that mixes branches | Only if that URL is one of three | Such a URL counts as a faulty node |
| "Nothing to do", "Sound" and a refusal waited for a new block, or for the signers' clocks | They name their blocks, which may be as old as `max_head_age`. A node that is cut off can so call a bridge sound that has been robbed since | No reader can show that a block is the newest ([clients-24](bugs/clients-24.md)) |
| A sponsor whose node lagged was refused for the recipient | The first refusal is a revert at the old block. Nothing is sent either way | The same |
| References with a no-break space or a carriage return were paid, and the advice to retry was tested with them | They are refused. The advice is tested with clean references that are not ASCII | They paid twice |

## What had been lost, and is back

| Old test | What its replacement lacked | Now |
| --- | --- | --- |
| `TestWaitingBehindAnotherNonceDoesNotRaiseTheFee` | 120 blocks without a new signature, and a waiting transaction that follows the base fee | `TestATransactionThatWaitsItsTurnFollowsTheBaseFeeAndNoMore` |
| `TestAFeeThatTheNodeCapsIsLoweredAndNotBumped` | A cap under the base fee, and no higher tip afterwards | `TestANodesCapThatIsUnderTheBaseFeeRaisesNoTip` |
| `TestTwoDeadNodes…`, `TestANodeThatRefusesEveryTransaction…` | They were left to the quorum's tests, which send no job past a stuck transaction | `TestTwoNodesThatTakeNothingDoNotKeepAJobBehindAStuckTransaction` |
| `TestANodeThatLagsDoesNotSayThatThereIsNothingToCancel` | The calldata for a multisig | The same test |
| `TestAResumeDoesNotTakeThePlaceOfADroppedRotation` | The case without the flag | The same test, with both |
| `TestAStuckTransactionOnAnIdleLedgerIsSentAgain` | The count of transactions, and a limit on the wait | The same test |
| `TestANodeThatIsCutOffVouchesForNobody` | Its new checks passed on any `cannot tell`, and the test's own clock had made the other ledger stale | Each demands its exact result |
| `TestAnUrgentCallIsFoundByItsEvent` | A receipt that is more than twelve blocks late. The call was then made five times in a minute | Fixed. `TestAnUrgentCallIsMadeOnceThoughItsReceiptIsWithheld` |

## As strict as before

- Never signing or reviving another run's call (the tests of mempools and remembered hashes). `TestARunNeverSendsTheCallOfAnEarlierRun` is enough, because no code is left that reads a pending transaction.
- A failing node raises no fee, and one node of three cannot hide the others' fee cap. The new tests have more replies, or demand a block.
- One run makes an admin's call once, through lost replies, refusals, a liar and a reorg. Counting nonces, and finding the mempool empty, is as strict as counting sends was.
- A pause is not held up by a lost nonce or a liar. The limits are the old ones, without the second that the search was allowed.
- The expected failures of clients-87, -91 and -96 test what is left of each, and their old cases pass.
- The searches of blocks, the transaction that proved a node current, the signers' heads, the link to a distant tag and the hashes on disk are gone, and their tests promised nothing else.

## Do the new tests fail without their fixes?

| The fix was undone by | Test | Result |
| --- | --- | --- |
| Not checking a reference | `TestAReferencePaysOnceHoweverItsFileWasSaved` | Fails: a reference with a byte order mark is paid |
| Not looking up a reference's twins | `TestATwinThatWasPaidAloneOrInABatchIsFound` | Fails for all five spellings |
| Raising the fee after any refusal | `TestOnlyUnderpricedRaisesAFee`, `TestALimitOnPendingTransactionsRaisesNoFee` | Both fail, the second with tips of 7.6 gwei where 1 is asked |
| Comparing a successor's inherited contracts with this build's | `TestASuccessorMayInheritAnotherReleasesContracts` | Fails on both ledgers |
| Giving a hanging node a second to break a tie | `TestAHangingNodeBeforeTwoGoodOnesCostsTheAuditLittle` | Fails, after 2 s where 0.5 s is allowed |

## Bugs that no test had caught

Each was found by reading, and has a test that failed before its fix.

| Bug | Test |
| --- | --- |
| A bump whose reply was lost blocked its own job | `TestAJobOutbidsItsOwnBumpWhoseReplyWasLost` |
| A lost transaction was never sent again if the key could not pay for a bump | `TestALostTransactionIsSentAgainThoughTheKeyCannotPayForABump` |
| After a reorg, an admin's call outbid a pause without the flag | `TestADroppedCallReplacesThePauseThatHasItsNonceOnlyWithTheFlag` |
| A halted ledger took an admin call's tip to 5,000 gwei | `TestALedgerThatHaltsRaisesNoFee` |
| A pause that had lost its nonce gave up at a node's first failure | `TestAPauseThatHasLostItsNonceOutlastsANodeThatFails` |
| `doctor` blamed the node for an address without the contract | `TestAnAddressWithoutTheContractIsAVerdictAndNotAFailedRequest` |

`TestEveryJobEndsOnceTheFaultsDo` then gave thirty jobs lost replies, refusals, reorgs, evictions, strangers' transactions and cancellations at random. It found nothing in 6,000 seeds, and keeps 100.
