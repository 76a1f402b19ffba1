Status: fixed
Test: go test ./internal/admin -count 1 -run '^TestACallIsMadeOnceThoughItsNonceWasJustUsed$'

# `admin replace` gave up if `cancel-all --watch` had just used its nonce

**How it showed.** `TestDrillOfAStolenAdmin` failed so once in five runs, with ten networks on one core. The command exited 1 with `nonce too low`, having proposed the new admin on Ashgrove alone.

**Cause.** The two commands share a key. A nonce that was taken after the call had been sent was dealt with, but not one that was taken between reading it and sending.

**Fix.** The command starts again, with up to eight nonces in all. It first looks for the refused transaction's receipt, since the nonce may have gone to that very one.

**Test.** A node answers `nonce too low` after a block with another transaction, or with the command's own. The call must be made exactly once. Both cases failed without the fix.

**Cost.** A node that always says so delays that error by about 2 s.

**Tried against it.** The drill, as [changed-checks.md](changed-checks.md) records. It has had no second reading.
