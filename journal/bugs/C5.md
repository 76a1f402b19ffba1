Status: fixed
Test: go test ./internal/services/api/index -count 1 -run '^TestALookUpCostsNoMoreDuringACappedBacklog$'

# During a backlog a look-up took 281 ms and more

**How it showed.** To tell `cap` from `delivery`, each look-up walked the backlog.

**Cause.** The value ahead of a transfer was added up on each request.

**Fix.** Each entry stores the value of its lane before it, so that takes one subtraction.

**Test.** It counts allocations, which stand for rows. With a walk put back there are 46,019, against 369.

**Cost.** Eight bytes for each entry. The index still keeps all history, as it must to find old transfers.

**Tried against it.** Void entries in the backlog cost by the size of the repair, and not of the backlog. A second reading read the
fix and ran its test, and tried nothing else.
A further reading ran the test with a backlog of 21,000, and looked up its front, middle and end. The limit held.
