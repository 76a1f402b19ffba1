Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestDustBeforeAResumePausesNothing|TestLaggingNodeDoesNotUndoAResumeAfterAnothersPause)$'

# A stranger's dust, or a lagging node, made the monitor pause a sound bridge

**How it showed.** A millionth of a dollar was sent to the Vault with a resume, and a reorg returned both to the pool: the monitor
reported a loss. And a monitor whose node was three minutes behind paused the Vault again after the admin had paused and resumed
it.

**Cause.** The baseline was taken from a block that was not final. The pause was guarded only by the monitor's own nonce, which
another's pause does not use.

**Fix.** After a resume the baseline counts only the donations that are final. The monitor calls the new `pauseUnlessResumed`,
which reverts if there has been a resume after the one that its node shows.

**Test.** Both cases of the dust failed before the change. The lagging monitor's test fails when the monitor sends a plain
`pause`. `testAPauseThatMissedAResumeDoesNotUndoIt` tests the contract.

**Cost.** The contracts change, by about 100 bytes each. A lagging monitor pays for one reverted pause. While its node has yet to
show a resume, it cannot pause that ledger for a new incident either.

**Tried against it.** Dust in the resume's block and in the block before it. `TestLaggingNodeDoesNotUndoAResume` and the random
mishaps pass unchanged.
A second reading ran the tests, read `pauseUnlessResumed` and its caller, and moved a resume that followed a stranger's dust. It
found nothing.
