Status: fixed
Test: go test ./internal/tools/admin ./internal/services/monitor -count 1 -run '^(TestResumeWaitsUntilTheBackingIsFinal|TestShortfallThatAReorgBringsBackIsPaused|TestACureAnswersNoDamageThatItLeaves)$'

# `resume` trusted a payment that was not final, and the monitor then accepted the shortfall

**How it showed.** After a loss to the dollar's issuer, `resume` passed with the restoring payment at one confirmation. A reorg of two blocks
dropped the payment and kept the resume, which is another account's. The bridge then ran 1,000,000 short.

**Cause.** `resume` waited only for a repair to be final, and that way through the runbook has none.

**Fix.** The Vault must be backed without whatever it has been given since the last final block. Under a finality tag the node may have no
state there. `resume --wait` then waits until a block at which its audit passed has become final.

**Test.** Both ways to finality failed with the check taken out.

**Cost.** A resume comes the deepest lane's wait after the payment. Under a tag on pruned nodes, every resume needs `--wait`, and takes
the tag's lag.

**Tried against it.** Deposits, payouts, debts and a stranger's gift in the last blocks do not delay a resume that needs no payment.

**The monitor's half.** It took the state at a resume for accepted anew each time a reorg moved that resume. It now knows a resume by the
pause that it ends, and keeps the higher slack, so it pauses when the restoring payment is dropped. `unrepaired` fires for as long as the
backing is short, accepted or not, which covers a monitor that never saw the payment. `TestShortfallThatAReorgBringsBackIsPaused` and
`TestACureAnswersNoDamageThatItLeaves`, in internal/services/monitor, failed before the change.

**A second case.** The check looked only at the last final block. If the loss was not final either, it passed, and a reorg could keep the loss and
drop its refill. It now looks at every block since, which costs about four requests each. Under a tag that is more than 256 blocks behind, it needs `--wait`.
The case "after a loss that is not final either" failed before that change.

**Tried against it.** A second reading found that case, and only read the check across a handover: the new Vault has no balance at the final block, so the resume waits.
A loss and its refill within one block, or both during a wait for a tag and between two audits, leave no state to see. Only the monitor guards against those.
A second reading of the monitor's half ran its tests, and moved a resume that had accepted a drain or a
forgery: nothing paused again. What else it found is in [recovery-3](recovery-3.md).
A further reading only read the check of every block, and found nothing.
