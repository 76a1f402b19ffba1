Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestAResumeThatWaitsDoesNotNameALaterPause$'

# `resume --only --wait` answered an incident that began while it waited

**How it showed.** The Vault alone is paused, and `resume --only ashgrove --wait` waits for a refill to become final. The Minter is paused meanwhile. The command went on, and named that new pause.
By reading, a monitor then takes the resume for the answer to its finding, which the admin has not seen. The audit does not stop that if a reorg has removed the forgery, or the
entries were true and early. The Vault would run with the stolen keys.

**Cause.** The command held each selected ledger to the pause that it first read. It read the other's anew for each plan.

**Fix.** It holds the other ledger to its first pause too, and refuses if there is a later one.

**Test.** It failed without the fix.

**Cost.** The admin has to run the command again after any new pause of the other ledger, also a second one of a ledger that is paused already.

**Tried against it.** The admin's tests. The second run in the test resumes.

A second reading saw the test fail without the fix. It was otherwise only read.
A later one had a reorg replace the pause during the wait, and found [monitor-65](monitor-65.md).
