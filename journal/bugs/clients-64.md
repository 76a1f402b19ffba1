Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestACallIsMadeOnceThoughItsNonceWasJustUsed$'

# `admin replace` gave up if `cancel-all --watch` had just used its nonce

**How it showed.** `TestDrillOfAStolenAdmin` failed so once in five runs, with ten networks on one core. The command exited 1 with `nonce too low`, having proposed the new admin on Ashgrove alone.

**Cause.** The two commands share a key. A nonce that was taken after the call had been sent was dealt with, but not one that was taken between reading it and sending.

**Fix.** The command starts again, with up to eight nonces in all. Since [clients-65](clients-65.md), only a pause, a cancellation or a transaction that does nothing does so at once. It first looks for the refused transaction's receipt, since the nonce may have gone to that very one.

**Test.** A node answers `nonce too low` after a block with another transaction, or with the command's own. The call must be made exactly once. Both cases failed without the fix.

**Cost.** A node that always says so delays that error of those calls by about 2 s. For other calls, see clients-65.

**Tried against it.** The drill, as [changed-checks.md](../changed-checks.md) records. A second reading tried nodes that lie so, late receipts and reorgs. It found that the fix could make a call twice ([clients-65](clients-65.md)), and the older [clients-66](clients-66.md).
