Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestAResumeDoesNotAnswerALaterLossThatTheSurplusCovers$'

# A resume cannot say whether the admin saw a loss that the surplus covers

**How it shows.** The Vault has been given more than is then lost, so the supply stays fully backed. `incident` fires, and the robbed ledger is paused. For the other ledger, the monitor can err either way:

- It leaves it running if the Vault's loss came after the resume was prepared, while it was paused already, as in [monitor-34](monitor-34.md). It also does so while Brindle stalls,
  if a reorg has put the loss in the place of the named pause, unseen or below it, or if the paused Minter's supply changed just before the stall
  (`TestACoveredChangeOfThePausedMintersSupplyBeforeAStallPausesTheVault`). It pauses once the backing is short.
  Under a finality tag, it also left the Minter running for a loss that it had missed just before a pause for maintenance, and reported only after the resume.
- It undoes the resume if a reorg has moved the named pause unseen, as in [monitor-35](monitor-35.md) (`TestAReorgThatMovesThePauseAndTheCureDoesNotUndoAResume`).
  By reading, the same goes for an early delivery, and for a forgery that a reorg has removed.
- It undoes the resume minutes later if the gift was not final at the loss, since the baseline then rises and the head shows the loss again
  (`TestAGiftThatBecomesFinalAfterTheLossThatItCoversDoesNotUndoAResume` and `TestALossInAPausedVaultThatARecentGiftCoversDoesNotUndoAResume`).

By reading, a resume in a block that is stamped before the theft or the pause can also still be undone if the monitor's node lags, or the Vault has had a loss since its pause ([monitor-37](monitor-37.md)).
The oracle of the random stories excuses that.

**Cause.** The resume names the shortfall, which is zero with and without such a loss.

**Two parts are fixed.** Each test failed without its fix.

- The Vault's resume names the paused Minter's slack, which no gift changes, so it answers no later change of the supply once Brindle has a block as new as the resume (`TestAResumeDoesNotAnswerALaterChangeOfThePausedMintersSupply`).
  The word differs from before only if that slack is not zero.
- The Minter's resume counts as later than the Vault's pause that it names, if the monitor shows that pause when it first sees the resume (`TestAResumeInABackdatedBlockAnswersOnlyWhatWasCured`).
  In 8 of 500 stories with reorgs, that spared the Minter a pause or put one off. In one of them a reorg then removed the Vault's pause, and the Minter was paused at Ashgrove's next block, 7 s later than before.
  See also [monitor-79](monitor-79.md).

**Why the first contracts allowed no fix.** Naming the Vault's slack was tried, and let a stranger's gift change the calldata and undo a resume (monitor-34). No other fix is known for the first two cases. The word could name the Vault's last loss, which no gift changes,
but no state records that: the command would have to replay every block since the pause, which a pruned node cannot serve. That was not built.
For the third, dating the loss by the pause was tried, and undone ([monitor-81](monitor-81.md)). The ledgers are the same whether or not the admin saw the loss, so sparing that resume widens the first case.
Not repeating a loss that had been reported while the Vault ran was tried too, and undone for the same reason ([monitor-83](monitor-83.md)).

**Fix.** [Only a cure answers a finding](../judging-the-present.md). The admin answers a covered loss with a refill, which raises Ashgrove's cures, and the Minter's resume names them. The histories with and without
that answer now differ on the ledger, and neither a gift nor a reorg that moves a pause changes the count. The five expected failures are ordinary tests. Those that want a resume to hold make the refill first.
The random stories' oracle excuses nothing any more.
