Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestFillingAGapCancelsNoPauseThatWaitsBehindIt$'

# A command with --replace-pending cancels a pause that a reorg has put back into the mempool

**How it shows.** One key sends `refuse`, `pause --wait=false`, and another `refuse` with `--replace-pending`. A reorg drops the first two, and only the pause returns to the mempool.
It waits there behind the free nonce. The third command replaces both with empty transactions and exits 0, and the bridge runs.

**Cause.** A command that fills a gap fills every nonce below its own, so that it releases no resume. It cannot see what waits there.

**Fix, in part.** Without the flag, a command touches no other nonce than its own (`TestACallBehindAGapCancelsNoPause`). And a pause now stays until it is final, and sends itself again ([admin-sending](../admin-sending.md)).
So it takes both the flag and a pause that was interrupted or told not to wait.

**Fix.** A command takes only its key's first free nonce. That had been tried before, and released a resume without the call before it. The executor now refuses such a resume
(`TestFillingAGapReleasesNoResumeThatWaitsBehindIt`).

**Test.** It now demands that the pause runs once the gap is filled, and not just that it stays in the mempool.
