Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestScaleBurnInAnIdleLaneHoldsUpNoStep)$'

# One transfer in an idle lane held up a running monitor

**How it showed.** After a burn in a lane that had been idle for 180 days, one step made 1,914 requests for logs, and read no head
meanwhile.

**Cause.** The search's budget counted logs, so empty pages were free.

**Fix.** Entries are read by number. Each log points to its lane's previous block, and a call makes one round of at most 17
queries and keeps its progress.

**Test.** In a lane idle for six months, no step may make over 100 requests or take over a second. The search that had the defect
is gone, so there is no line to undo: the test's original form fails at 7c56a28.

**Cost.** None.

**Tried against it.** A delivery that ends inside a block, so that state alone cannot check it, on pruned nodes, until the review
has passed it too.
A second reading ran the tests and read the fix, and found nothing.
