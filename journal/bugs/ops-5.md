Status: fixed
Test: go test ./internal/services/gateway/recovery -count 1 -run 'APaidOrderIsNeitherListedNorCancelled'

# A recovery listed a paid order as unpaid, and cancelled it

**How it showed.** An independent test of the operator's tools restored a backup in which a customer's order was still queued. The payment went from `succeeded` to `cancelled`.

**Cause.** The review knew only the treasury's batches, which show no customer's order.

**Fix.** It looks up each queued order's reference on its ledger. A paid one is neither listed nor cancelled.

**Test.** It fails without the look-up. In the original case the order now ends `succeeded`.

**Rerun** with the fixes of [world-5](world-5.md) and [depot-2](depot-2.md): the original script exits 0.

**Cost.** One look-up for each queued order, 16 at a time.
