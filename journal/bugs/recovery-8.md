Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestADroppedCallIsSentAgainAndWaitOutlastsAnyAllowedReorg$'

# An admin command hung after a one-block reorg, and `--wait` did not wait for finality

**How it showed.** `refuse A B --send` said "done" for A, which a reorg then dropped, and never ended. `pause --send --wait` exited 0 at
one confirmation, and after a reorg of three blocks the Vault was running.

**Cause.** A command forgot each call at its first receipt. The next then waited behind a nonce that nobody sent again.

**Fix.** A command follows all its calls, believes a receipt only from the current branch, and sends a dropped call again. It repeats
the call and not the task, so it cannot undo a later pause or a guardian's cancellation. With `--wait` it returns once each call is as
deep as the deepest lane. The blocks that showed the rest of the goal as reached must be final too, since a run that was killed may
have made them just before; if a reorg replaces one, the task is asked again. Behind an earlier command's dropped transactions, it fills
their nonces with empty ones. A resume is withdrawn with an error instead, since the dropped call may have removed stolen keys.

**Test.** Five cases, each of which failed with the wait for finality or the second sending taken out.
`TestAPauseThatWaitsOutlastsAShallowReorg`, in lab/e2e, runs the command. The case of `refuse` was played again by hand on a
running ledger, and ended four blocks after the reorg with both calls made.

**Cost.** `--send --wait` takes the deepest lane's wait after each step, and once even if there is nothing to do.

**Tried against it.** Receipts of orphaned blocks, and `TestAResumeDoesNotTakeThePlaceOfADroppedRotation`.
A second reading broke it twice, with transactions that stayed in the mempool. A call that had moved to a free nonce left a copy, which undid a later command, and a
resume that had failed was executed after the key's next call. `TestACallBehindDroppedTransactionsLeavesNoCopyToUndoALaterCommand` and
`TestAResumeThatHasFailedDoesNotFollowTheKeysNextCall` failed before the fix above took its present form.
A further reading had the node refuse one of the empty transactions. The one before it then released a resume that was waiting in the mempool, without the call
that it followed. The gap is now filled from the top (`TestFillingAGapReleasesNoResumeThatWaitsBehindIt`, which failed before).
Another reading read that change and ran its test, and found nothing.
