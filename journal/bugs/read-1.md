Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestABackdatedReleaseIsInTheStatementOfItsBlock)$'

# After a stall and a catch-up, a final statement left out a release

**Found by** an independent test of the API and its readers. A reading of the outside check's failures found it too ([check-7](check-7.md)).

**How it showed.** A release was stamped 110 s before its burn. Neither of two adjacent final statements had it, and `--check` exited 3.

**Cause.** A statement read only the transfers that were sent up to 90 s after its period.

**Fix.** It finds each lane's last number that was delivered before the period's end, and reads up to that entry. No allowance is left.

**Test.** It fails without the fix. The original case, on the real programs, failed before the fix and passes with it.

**Cost.** A binary search of each lane, in place of reading 90 s of later transfers. With 300,000 transfers on a busy machine, a sender's statement took 10 to 14 ms against 16 on SQLite,
and 17 to 18 ms against 28 to 33 on PostgreSQL.
