Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestABackdatedReleaseIsInTheStatementOfItsBlock)$'

# A backdated release was in the union of two periods, and in neither

**Found by** an independent reading of the outside check's failures.

It is [read-1](read-1.md), with the same cause, fix and test. Its own case, on the real programs, failed before the fix and passes with it.
