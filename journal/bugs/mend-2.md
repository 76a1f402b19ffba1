Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestALostOrderThatAnotherRelayedDoesNotFailOnce

# A lost order that had been delivered failed, if it came back after the retention

**Found by** reading `FirstAccepted`, and shown on simulated ledgers. Somebody else submitted an order, a reorg dropped it after its delivery, and a repair let that stand. Sent again late, it `failed` with `order_expired`.

**Cause.** An expired order is compared with the repairs since it was accepted. The gateway allowed for an earlier acceptance in lost data only for the retention after a recovery, though a note recalls the order for good.

**Fix.** A database that has ever been recovered looks back to a day before the order's deadline.

**Test.** It fails without the fix.

**Cost.** On such a database, an order that expires within a day of a repair, and is like one of its orphans, ends as `void_unknown` even if it is newer than the repair.

**Since then.** Such an order is now not voided, but [in doubt](../payments-in-doubt.md) until an operator settles it.
