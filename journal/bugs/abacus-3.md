Status: fixed
Test: go test ./internal/services/api/... -run 'TestLatenciesAreNotMisledByACatchUp|TestADepositThatACatchUpMakesFinal'

# After a stall and a catch-up, the API blamed the direction that was on time

**Found by** an independent test of the API. A mint that took 1 s showed as 70 s and `stalled`, and a release that waited 70 s as 0 s.

**Cause.** Latencies and health went by timestamps, which a catch-up backdates.

**Fix.** A block may be backdated if the replica saw it over 20 s late while it was following the other ledger. Health then counts from that sighting, and is `stale` for the first minute.
A latency does so where the other ledger rules out lagging nodes: the delivery came only after the sighting, or is stamped before the finality of one of its transfers.

**Replaced** by the fix of [abacus-3b](abacus-3b.md), which gives no figure for a block that was seen late.

**Test.** Both fail without the fix. The original case now passes.

**Cost.** Behind nodes that lag by over 20 s, a true stall is `stale` before it is `stalled`, which comes later by that lag.
