Status: fixed
Test: go test ./internal/tools/payroll -run 'TestAFileOnAFurtherRoute|TestARowThatAnotherAccountHasPaidIsNotPaidAgain'

# A payroll said `failed` for a row that another account had paid on another route

**Found by** the review of 0.4.0, by reading. It was not reproduced on 0.4.0's programs, and [booth-5](booth-5.md) is the same gap in the gateway.

**Cause.** The look-up across routes gave such a row an obstacle with no payment, which the payroll took for a refusal by the bridge.

**Fix.** That look-up is deleted. A row's text [belongs to one route](../a-reference-has-one-route.md), so a file on any other is refused before it has results, and is told where to look the text up.
On its own route the row is `paid_by_other`.
