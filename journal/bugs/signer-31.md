Status: fixed
Test: go test ./internal/services/signer -count 1 -run '^TestSharedBlocksThatCannotBeReadAreNotAskedForInABusyLoop$'

# Under a tag, a signer without logs asked its node in a busy loop

**How it showed.** In a second reading of [signer-18](signer-18.md). The node kept 128 states and failed every query of logs. Each of the signer's steps failed, and the fiftieth still asked for the next at once.
By reading, that uses up a provider's rate limit, which may be why the queries fail.

**Cause.** With over six shared blocks left to sign, a step said that there was more to do before it had tried any. Since signer-18's fix, a signer without logs gets that far.

**Fix.** It says so only if none of them failed.

**Test.** That case. It failed before this fix, and passes with signer-18's undone.

**Cost.** After a failure, the remaining shared blocks wait for the next head, or 500 ms.

**Tried against it.** The other tests under a tag.
A second reading saw the test fail with the fix undone, and found nothing more by reading.
Another ran six lasting faults of the logs, with the tag inside and outside the node's states (`TestNoLastingFaultOfTheLogsMakesABusyLoopUnderATag`). None kept it busy.
