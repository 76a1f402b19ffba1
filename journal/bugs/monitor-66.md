Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestAForgeryAheadOfAPauseWhoseResumeIsOrphanedPausesTheOtherLedger$'

# A forgery below a resume that a reorg had removed was never reported

**How it showed.** The admin pauses and resumes the Minter. A reorg removes both, and the new branch has a forgery and the pause, below the resume's height. No alert fired, and the Vault ran on, with the keys stolen.
By reading, that lasted until the monitor restarted or the Minter was resumed.

**Cause.** The monitor keeps a resume that a reorg has removed if the pause is left, and discards a finding from below it. It judges each cursor once.

**Fix.** Once the head reaches the resume's height without it, a cursor that the resume did not accept is dated by the head, and judged again.

**Test.** It failed without the fix. `TestAShorterBranchWithoutAResumeBringsBackNoCuredForgery` guards the other side.

**Cost.** By reading, an accepted forgery is reported again after such a reorg if the state at the resume was pruned. The pause waited for that height ([monitor-64](monitor-64.md)).

**Tried against it.** See [monitor-34](monitor-34.md).
