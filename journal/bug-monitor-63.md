Status: open
Test: go test ./internal/monitor -count 1 -run '^TestAResumeDoesNotAnswerALaterLossThatTheSurplusCovers$'

# A resume cannot say whether the admin saw a loss that the surplus covers

**How it shows.** The Vault has been given more than is then lost, so the supply stays fully backed. `incident` fires, and the robbed ledger is paused. For the other ledger, the monitor can err either way:

- It leaves it running if the loss came after the resume was prepared, on a ledger that was paused already, as in [monitor-34](bug-monitor-34.md). It also does so while Brindle stalls,
  if a reorg has put the loss in the place of the named pause, unseen or below it. It pauses once the backing is short.
- It undoes the resume if a reorg has moved the named pause unseen, as in [monitor-35](bug-monitor-35.md) (`TestAReorgThatMovesThePauseForACoveredLossUnseenDoesNotUndoAResume`, an expected failure).
  By reading, the same goes for an early delivery, and for a forgery that a reorg has removed.

A resume that lands in a block which is stamped before the theft, or before the pause, can also still be undone ([monitor-37](bug-monitor-37.md)). The oracle of the random stories excuses that.

**Cause.** The resume names the shortfall, which is zero with and without such a loss.

**Why it is open.** Naming the Vault's slack was tried, and let a stranger's gift change the calldata and undo a resume (monitor-34). No other fix is known for the Vault. Not tried: naming the Minter's slack, which no gift changes,
and letting a resume that names the pause's block answer it whatever their timestamps.
