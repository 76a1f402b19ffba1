Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestLossThatAGiftInItsBlockMakesUpForIsPaused|TestLossThatARecentGiftCoversIsPausedAtOnce|TestMissingLogsOfPayoutsAreNoLoss|TestSlowLogsOfTheTokenDelayNoPause|TestTheftThatBeginsWhileTheTokensLogsAreReadIsPausedInTime|TestLaggingNodeDoesNotKeepTheTokensLogsFromBeingRead)$'

# A gift hid a loss from the vault

**How it showed.** A gift of 1,000 and a drain of 10 in one block raised nothing. A drain in the block after a gift was found only
when the gift was final, six minutes later.

**Cause.** The monitor compared only states, and its baseline leaves out gifts that are not final.

**Fix.** Each head is also compared with the last one on its branch. The token's transfers out of the vault are read for every
final block. If they exceed the Vault's logged payments, they are compared with what its state says that it paid, which no missing
log can change, and an excess pauses.

**Test.** The first test fails without the reading of the token's logs, and the second without the comparison with the last head.

**Cost.** Two queries for logs in each Ashgrove block. A loss that shares a block with a gift is paused when that block is final;
the vault is no poorer for that block.

**Tried against it.** A gift of exactly the amount lost, and a node that hides the Vault's logs of payouts and of a paid debt. A
token that takes without a log, in a block with a gift as large, leaves no trace on the ledger.

Anybody can make those logs slow to read, so they wait while a delivery awaits its proof or a pause is under way. The fourth test failed
before that change.

**Tried against it.** A second reading found that a query which had already begun could delay a pause beyond 30 s, and that behind a
lagging node the logs were never read. A query is now given up after 4 s, and waits at most a minute for its turn; the last two
tests fail with 15 s and with an hour. A node that needs over 4 s for one block's logs makes the monitor pass over that block with
`suspicious`. Debts that are paid in parts were checked by reading: the log's amount and the fall of `totalOwed` are both the part.
One garbled reply could still lose the pause ([monitor-10](monitor-10.md)).
