Status: open
Test: go test ./internal/services/gateway/dispatch -run TestExpectedFailureAuthorizeCallsNoHalfCancelledTextCancelled

# Some calls still say `cancelled` of a treasury's text that Brindle can pay

**Found by** a reading of the fix of [slip-2](slip-2.md).

**How it shows.** After a `cancel` that failed between the two ledgers, `Authorize` gives `ErrCancelled`. By reading, so do signed batches and payrolls. It has not been shown on the real programs.

**Cause.** That fix asks Brindle in look-ups and in `Send`, and not where a reference's state is first read.

**Fix left to try.** Ask there, and delete `confirmCancelled`.

**Until then.** Repeat a `cancel` until it succeeds.
