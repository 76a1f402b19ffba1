Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestHealth$'

# A replica that was cut off together with one signer reported a stall

**How it showed.** In a further reading of [api-27](api-27.md). The replica, its nodes and one or two signers are on the small side of a partition, and the others may be delivering.
It said `stalled`, and was not `behind` until `max_head_age`.

**Cause.** One signer at the nodes' block was taken as proof that there was no further block.

**Fix.** More than half of the listed signers must be heard not to be past that block, and one must be at it.

**Test.** The cases "it is cut off with its nodes and one signer", and with two. Both said `stalled` without the fix.

**Cost.** A replica that hears no more than half of its signers is behind whenever a block is 4 s late, which on an idle ledger is most of the time. It calls a halt
`degraded` ([api-38](api-38.md)). One signer that falsely claims a later block does the same while two are down.

**Tried against it.** A halt in which two signers missed the last block, or two lie, is still `stalled`. By reading, a replica that lists only three of five signers is misled if it is
cut off with two of them, so list them all.
A second reading, by reading only, found that one or two liars change nothing while three honest signers are heard at the ledger's head. A signer that lags counts as not past the block, so a replica
that is cut off with one signer still says `stalled` if two others lag or lie. That was [api-45](api-45.md).
