Status: open
Test: go test ./internal/admin -count 1 -run '^TestCosignersOfAForcedResumeGetTheSameCalldata$'

# Cosigners of a forced resume can get different calldata

**How it shows.** It breaks W21. Two cosigners print `resume --force` in the same state of the bridge. One's node cannot give the outbox's logs, and the calldata differs in one bit. The command says that it could not check the cursors.

**Cause.** The narrowing of [monitor-75](monitor-75.md) sets that bit only if the logs show the other ledger's cursors to be true.

**Why it is open.** The old bug could delay a pause after a forgery, which is worse, so the narrowing stays. No fix was built. Setting the bit without the logs would vouch for cursors that nobody has checked,
and refusing without them would let a stranger who makes logs unreadable block a forced resume.

**Until then.** The contract takes either. Sign the one whose check passed.

**Test.** That case, which is expected to fail.
