Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestAYearOldBridgeIsRepairedAndResumedInAFewRequests$'

# The audit held all history, so an old bridge could not be repaired

**How it showed.** The audit kept every log in memory: about 40 GB and an hour for one day of peak, by extrapolation. `admin repair` and
`admin resume` depend on it.

**Cause.** It replayed the bridge from its deployment, and planned from that record.

**Fix.** It starts from the present state, and looks up only the entries that it needs ([audit-at-any-age](../audit-at-any-age.md)). The
full replay holds one page at a time.

**Test.** The test runs the tasks of `repair` and `resume` after a theft on a year-old bridge, with a billion transfers each way, through
pruned nodes with a provider's limits. It allows 250 requests and 1 MB of logs. The old audit cannot run on that fixture, so this form
was not seen to fail; the original form measured 7c56a28. The tests `TestScale…` in internal/tools/audit bound the replay's heap, and cover the
audit's part of C1: a block larger than any reply is audited, repaired and replayed.

**Cost.** Only `--full` lists older incidents and past losses.

**Tried against it.** 72,000 deposits in one block, with an invented delivery before them. Memory still grows with the deliveries
that a thief makes between the divergence and the pause, since the report names each.
A second reading measured that at 614 bytes for each of 105,000 forged deliveries. It does not grow with the bridge's age, and a stranger cannot add to it.
