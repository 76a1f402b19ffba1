Status: open
Test: go test ./internal/admin -count 1 -run '^TestFillingAGapCancelsNoPauseThatWaitsBehindIt$'

# A later command cancels a pause that a reorg has put back into the mempool

**How it shows.** In a second reading of [clients-93](clients-93.md), whose fix did not cause it. One key sends `refuse`, `pause` without `--wait`, and another `refuse`. A reorg drops the first two, and only the pause returns to the mempool.
It waits there behind the free nonce. The third command replaces both with empty transactions and exits 0, and the bridge runs.

**Cause.** A command whose call is behind a free nonce fills every nonce below its own, so that it releases no resume. It cannot see what waits there.

**Why it is open.** Two fixes were built. Filling only the first free nonce saved the pause, but released a resume without the call before it, in `TestFillingAGapReleasesNoResumeThatWaitsBehindIt`.
Ending the command, as `resume` does, left the pause stuck behind that nonce. It failed that test and three more, among them `TestAHandoverInSeveralTransactionsIsFinishedAndStaysSound`.
A replacement names a nonce and not a transaction, and no node's mempool shows what the others hold. A record of each key's transactions was not built: the commands keep no state, and may run on several machines.

**Until then.** The command now says that it replaces earlier transactions, and that one may be a pause. It used to say nothing. Pause with `--wait`, which sends a dropped pause again.

**Test.** It is expected to fail. It also demands that warning.
