Status: fixed
Test: go test -C lab ./sim/fillersim -run TestARestartOnNodesThatLagStaysWithinTheLimit

# A filler that restarted on a lagging node went over `max_at_risk`

**Found by** an independent tester of 0.4.0.

**How it showed.** With a limit of 1,000, it had 1,799.10 at risk after a restart on a node that was 15 blocks behind, and a reorg made that its loss.

**Cause.** A new process uses up 16 nonces, after which nothing that the last one signed can run. It counted them from the first head that it saw, which lacked nonces that were long used.

**Fix.** It counts from the first block that is stamped after its own start. On a ledger that makes no empty blocks, it sends one empty call after 3 s to get such a block.

**Not chosen.** Proving by a receipt that this process's own call took the first nonce needs no clock. But a node without that receipt would make the filler use up 16 nonces again and again.

**Cost.** A start takes one more block, and as much longer as the machine's clock is ahead. A clock that is behind lets a node lag by that much unnoticed.
