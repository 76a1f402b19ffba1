Status: fixed
Test: go test ./internal/engine/sending -run TestSignedDepositsAreJudged

# The gateway locked customers' deposits past the daily cap

**How it showed.** An independent test of plain use. Three of 200,000 were sent under a cap of 500,000.

**Cause.** Each was judged against the same queue.

**Fix.** After its trial run, each is judged behind those before it, and behind those that the sponsor is carrying.

**Test.** It fails with the fix undone. The original case passes on the real programs.

**Cost.** Near the cap, a deposit that has just reached a block can count twice for a moment.
