Status: open
Test: go test ./internal/services/gateway/treasury -run TestAKeptTransactionCannotRunThoughNoGatewayRanInThePause

# A dropped transaction pays again if no gateway ran in the whole pause

**Found by** reading the fix of [yard-1b](yard-1b.md). It has not been shown on the real programs.

**How it shows.** A reorg deeper than a lane drops a batch that was delivered. The treasury sends nothing on that ledger from then until the resume, which is at least a timelock later.
A node holds the transaction back for all that time, since it would revert in the pause, and includes it afterwards. A customer's order that is still valid can be replayed in the same way, as [till-1](till-1.md) says.

**Why no gateway can fix it.** The transaction is valid by its nonce, its link and its references. The reorg has freed all three, only the treasury's key can use one up, and no program with that key runs.

**Fix left to try.** A batch and an order could name the epoch in which they were signed, and the contracts refuse an older one. That changes the contracts and every client's signatures, and has not been tried.

**Until then.** Keep gateways running during an incident.
