Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestARebuiltIndexCallsNoShortWaitAStall$'

# After its database was lost, a replica called a short wait on an idle source a stall

**How it showed.** In a second reading of [api-43](api-43.md). The tag reached a deposit 15 minutes after the source's last block, and PostgreSQL then came back empty under the running replica.
After 21 s the health was `stalled`, with a wait of 922 s.

**Cause.** The index lost its notes of when the tag had moved, but the replica still took that move for one that it had seen.

**Fix.** After such a loss the replica treats the tag as it does after a start.

**Test.** That case, which failed without the fix. A minute later it is a stall.

**Cost.** Under a tag, a true stall is `degraded` for a minute after the loss.

**Tried against it.** Only the test.
A second reading saw the test fail with the fix undone, and found nothing more by reading.
Another dropped the database twice, 40 s apart, during a true stall. The health was never `ok`, and was `stalled` again 63 s after the second loss.
