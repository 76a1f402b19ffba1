Status: fixed
Test: go test ./internal/engine/sending -run TestADepositAndABurnWithOneReference

# `SubmitBatch` said that a burn which it had just paid moved no money

**How it showed.** An independent test of the clients. A deposit and a burn had one reference.

**Cause.** Copies were found by sender and reference, without the direction.

**Fix.** The direction counts.

**Test.** It fails with the fix undone. The original case passes on the real programs.

**Cost.** None.
