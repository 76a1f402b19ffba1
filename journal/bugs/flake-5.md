Status: fixed
Test: go test -race ./internal/services/api -run TestAFastDepositShowsItsFillThroughReorgsOfBothLedgers

# A test's node answered an abandoned request while the test mined

**What happened.** The race detector caught the rig's node reading its blocks for a request, while the test, whose own call had returned, added a block. The client had given that request up.

**Fix.** A lock now guards the list of blocks. The product did not change. The race needs a slow machine, and was seen once.
