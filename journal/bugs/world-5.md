Status: fixed
Test: go test ./internal/plumbing/database -count 1 -run '^TestAHostThatHasBecomeReadOnlyIsLeft$'

# The gateway stayed on a primary that had become read-only

**How it showed.** An independent test of the gateway's surroundings fenced the primary with `default_transaction_read_only`, and promoted the standby. No payment showed as succeeded within 60 s.

**Cause.** A host was checked only when a connection was made, and pooled connections lived for ever.

**Fix.** A write that a host refuses as read-only retires every connection of both pools, as in [world-3](world-3.md). So does a timeout, or a read that finds an older state than the replica has committed.

The original case promotes a standby that is not synchronous, and [ops-4c](ops-4c.md) made every such promotion need a recovery. Now the processes that write keep a roll in the database.
After a promotion nothing is answered or sealed until each of them has found there the last version that it saw, and the database knows the last link in a new block of Brindle. A missing commit, or 30 s without one of them, needs a recovery.
An old standby has an old roll, so a new process confirms nothing until a member's commit or a final link has followed its first commit.

If no writer survives, nothing tells a whole standby from one that lacks an acceptance, by the argument of [ops-4b](ops-4b.md). That still needs a recovery.

**Test.** That of the shared pools, and in the store `LostNothing|LostAnotherReplicas|MayNotKnow`. The original case exited 1 before the roll, and exits 0 as written, with its control.

**Cost.** New connections after each such failure, and one small read a second from each replica on PostgreSQL. With such a standby, also a commit a second, and about 10 s without acceptances after every replica has crashed.

**Since replaced.** The roll, its tests and its costs gave way to [receipts](../noticing-a-loss.md). Without a writer that survives, the gateway now goes on unless a ledger shows a loss.
