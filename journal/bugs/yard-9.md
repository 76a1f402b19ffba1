Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestAPayoutDelaysNoInstantPayment

# One queued payout slowed instant payments while Ashgrove was silent

**Found by** an independent test of the gateway. They took up to 8 s.

**Cause.** Both are sealed in turn, and each plan of the payout waited for Ashgrove's timeout.

**Fix.** Once Ashgrove has shown no current block for 4 s, payouts wait as `ledger_unreachable` without a plan.

**Test.** It fails without the fix.

**Cost.** A plan that begins within those 4 s can still delay instant payments once.

The case that first showed it has not been run again.
