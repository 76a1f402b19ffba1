Status: fixed
Test: go test ./internal/chain/ethrpc -run LimitOfAMinute

# `status` and `deposit` wait for over 100 s on a node that is syncing

**Found by** an independent test of the fix of [known-13](known-13.md).

**How it showed.** The only node of a ledger refused every request. Both commands were still running after 100 s, where the manual says 75.

**Cause.** Each request had its own 75 s.

**Fix.** The 75 s run from when the node began to refuse, and start again only once it has answered.

**Cost.** A node that refuses everything looks like a rate limit, so the error still takes 75 s.
