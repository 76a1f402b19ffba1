Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestNoOrderOfABusySenderIsOvertakenWhenALostTransactionsLeaderDies

# A change of leader could fail a busy sender's sound orders

**Found by** the review of 0.4.0, from [the design's own note](../gateway-under-load.md). The test reproduced it in four runs of eight, and passed twelve of twelve with the fix.

**Cause.** A busy sender's batches are kept in order by the sponsor's nonces. If one transaction was lost and the leader died, the later ones waited in the mempool behind
that nonce. The new leader filled it with whatever it sent first, such as a batch of the treasury. The later ones then ran, and the lost one's orders ended as `number_expired`.

**Fix.** If inherited orders could make others expire, the new leader sends their batches one at a time, each once the mempool has had a block to run what it can.
The treasury sends nothing on that ledger meanwhile. So the lost batch takes its own nonce again, or an earlier one.

**Cost.** Only such a takeover waits: a block, and two more for each batch that has not run. After 20 blocks everything goes together as before,
so a ledger that takes none of the sponsor's transactions for that long can still end such orders. Their answer is then true, and no money moves.
