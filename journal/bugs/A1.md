Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestThiefIsPausedAfterABlockWhoseLogsCannotBeRead)$'

# One unreadable block hid every later forgery in its lane

**How it showed.** After a block whose logs were too large to read, three keys minted 14,400,000 in 72 s and nothing paused.

**Cause.** After one failed lookup the monitor skipped every later claim in that lane, even those that state alone convicts.

**Fix.** Every claim is judged whatever happened to the others, by state first, and the pause is sent before any lookup. See
[monitor-proof.md](../monitor-proof.md#without-logs).

**Test.** Seven thefts, among them the original 40 entries a block, under five troubles, each paused within 25 s. Ten cases fail
when a failed lookup again skips the lane.

**Cost.** None.

**Tried against it.** Restarts, wipes, and nodes that give no logs at all. A thief who stays inside the unreadable block and
within its value leaves nothing in the state; the monitor is then `blind`.
A second reading ran the tests and read the fix, and found nothing.
