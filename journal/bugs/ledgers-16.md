Status: fixed
Test: go test -C lab ./ledger/consensus -count 1 -run '^TestValidatorCommitsOnlyEntriesThatTheLeaderHasVouchedFor$'

# A restored validator could publish an entry that had lost

**How it showed.** By reading the library, and then in the test. A leader that is sending a wiped validator its log, eight entries
at a time, does not notice if that validator is restored from a backup meanwhile. If the backup ends in an entry that was never
committed, the validator applied it.

**Cause.** hashicorp/raft commits up to the end of the receiver's log. The Raft paper stops at the last entry of the request.

**Fix.** The transport lowers each request's commit index to its last entry.

**Test.** It failed before the fix.

**Cost.** None.

**Tried against it.** A second reading read the clamp against the library's `appendEntries`, and found nothing. Its tests passed
under `-race` on a busy machine.
