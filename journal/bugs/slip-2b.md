Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestATextThatWasPaidInstantly

# Some calls still said `cancelled` of a treasury's text that Brindle could pay

**Found by** a reading of the fix of [slip-2](slip-2.md). After a `cancel` that failed between the two ledgers, signed orders gave `ErrCancelled` and payrolls `cancelled`. Both advise a new reference.

**Cause.** That fix asked Brindle only in look-ups and in `Send`.

**Fix.** Every payment's result, a payroll's review and the gateway's judgement of an order ask Brindle before they call a deposit's text cancelled. So do the SDK's `authorize` and `submitBatch`.
A text that was paid instantly is reported as paid, and one that still may be is refused with the advice to cancel it again. `confirmCancelled` is gone.

**Test.** It fails without the fix.

**Cost.** A look at Brindle for a deposit's text that is cancelled. A text that an account cancelled before it became a treasury must be cancelled again.

**Since then.** [An instant payment can no longer have a text](open-2.md), so a cancelled text is either cancelled or was paid instantly before. The calls still ask Brindle which.
