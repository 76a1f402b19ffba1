Status: fixed
Test: go test ./client/payments -run TestACallThatEndsWhileARefusalIsPendingNamesItsCause

# A payroll blamed a full queue while a row's refusal was pending

**Found by** a payroll through a gateway whose Brindle was frozen. One row was being [refused](open-5c.md), and its result said that the gateway's queue was full or out of reach.

**Cause.** The Go client dropped a row's temporary error, and the command guessed.

**Fix.** A call that ends early gives the gateway's last word on such a row, and the command prints that. The test fails without the fix. The SDK's `createMany` was not changed.
