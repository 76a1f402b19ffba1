Status: fixed
Test: go test -C lab ./ledger -count 1 -run '^TestValidatorIsNotReadyUntilItTakesPart$'

# A restarted validator was ready before it could vote

**How it showed.** By reading, and then in the test. A validator restarted with a current disk, and reached the leader but not the
third. It said that it was ready, and served a head that would never move. Whoever took that as leave to stop the next validator
stopped the ledger.

**Cause.** Being ready needed only the leader's word. Since [ledgers-2](ledgers-2.md), taking part needs both others'.

**Fix.** A validator is ready only once it has joined Raft.

**Test.** It failed before the fix.

**Cost.** None.

**Tried against it.** A second reading looked, by reading, for a start that would now never be ready. A validator that has not joined
gives no leader its majority, so only a cut or a loss between it and one other makes it wait longer. The ledger's tests passed under
`-race`, and so did `chaos-141` and `chaos-170` without it.
