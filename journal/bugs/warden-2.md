Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestAnOrderThatWasAllowedKeepsItsOwnReasonPastItsDeadline

# An order that lacked funds failed with a reason that blamed screening

**Found by** an independent test of the fix of [ledge-4](ledge-4.md). The hook had allowed it.

**Cause.** Its approval lapsed before its deadline was final, and that fix then replaced its reason.

**Fix.** A refusal by the ledger stays the reason, and the message for any other does not name the hook.

**Test.** It fails without the fix. The original case now passes.

**Cost.** None.
