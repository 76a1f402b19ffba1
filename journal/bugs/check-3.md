Status: fixed
Test: go test ./internal/chain/ethrpc -run LandsDuringARead

# Beside a node that hangs, a reorg makes a read wait 4 s

**Found by** the outside check, in `partitions`.

**How it showed.** An audit through three nodes, of which one hung, took 4.2 s if a reorg landed during it, and 0.1 s otherwise.

**Cause.** "I do not hold that block" is no vote, since a node that lags says so too. So the quorum waited for the third node.

**Fix.** Once a node that had reached the block says so, the quorum keeps asking those that had reached it, and ends the read when most have lost it. A slow node is waited for as long as before.

That audit now takes 0.5 s.

**Cost.** A few more requests for a header, while a read waits during a reorg.
