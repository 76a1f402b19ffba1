Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestCosignersOfAForcedResumeGetTheSameCalldata$'

# Cosigners of a forced resume can get different calldata

**How it shows.** It breaks W21. Two cosigners print `resume --force` in the same state of the bridge. One's node cannot give the outbox's logs, and the calldata differs in one bit. The command says that it could not check the cursors.

**Cause.** The narrowing of [monitor-75](monitor-75.md) sets that bit only if the logs show the other ledger's cursors to be true.

**Fix.** A resume names only the pause and the other ledger's count of cures, which are state. The logs can make a forced resume refuse, but cannot change its calldata.

**Test.** It compares all that `--calldata` prints, with the command's ID and expiry, and with a gift to the Escrow between the two runs.
