Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestScreeningIsToldEveryAddressThatAnOrderCanPayAndItsLastLedger

# Screening was told neither an order's refund address nor its last ledger

**Found by** an independent tester of 0.4.0.

**How it showed.** A customer's onward order named a denied address as `refund_to`. Its second leg was refunded, and that address got 100 dollars.

**Cause.** The hook's request was written before onward orders.

**Fix.** It has `onward` and `refund_to`. The test sets every address that an order has, so a later one fails it until somebody decides whether the hook must see it.

**Cost.** A hook must read the new field to gain from it.
