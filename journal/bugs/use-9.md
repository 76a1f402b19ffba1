Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestARefundThatIsOwedIsOwedToItsSender

# A refund that is owed to its sender is shown as the recipient's

**Found by** an independent test of plain use. The gateway said `recipient_blocked`, and the web app "Held for the payee".

**Cause.** Neither looked at the transfer's refund.

**Fix.** The reason is `sender_blocked`. The web app says "Refund held for the sender" in its heading and timeline, which `go test -C lab ./e2e -run 'AndAnExplorer/refund_that'` tests.

The test fails without the fix, and the case that first showed it now passes.
