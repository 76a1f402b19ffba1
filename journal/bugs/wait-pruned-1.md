Status: fixed
Test: go test ./internal/tools/payroll -run TestWaitingForAPrunedPayment; go test -C lab ./e2e -run TestTheSDKPaysThroughAGateway

# `wait` ended in a refusal for a payment that had succeeded

**Found by** an independent tester, on the real programs. The manual's `create` and `wait` were run again after the retention. The first returned `succeeded`, and the second threw a `GatewayError`,
which the manual says to answer with a new key.

**Cause.** Both clients passed on the look-up's 410 `payment_pruned`, although its message has the status.

**Fix.** `wait` and `Wait` return that status, with the reason `pruned`, as `create` does. They read it from the end of the message, which also works with a gateway of 0.4.0. The example's way around it is deleted.

**Cost.** In TypeScript, the other fields of what `wait` returns may now be undefined.
