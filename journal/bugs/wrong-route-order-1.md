Status: fixed
Test: go test ./internal/engine/sending -run TestAnOrderThatIsSubmittedOnAnotherRouteIsToldItsOwn

# An order that was submitted on the wrong route was called stale

**Found by** [trying routes](../trying-routes.md). The SDK's `submit` on Brindle, of an order that was signed for Cedar, said that the bridge had moved or been repaired, and to have the order signed again.
It was still valid on Cedar, so that advice made two valid orders for one payment. The Go client gave only the contract's `BadAuthorization`.

**Cause.** The SDK took any other end than the one in service for an earlier one.

**Fix.** Both clients refuse an order that names another route's end, and name that route.

**Test.** The Go test fails without the fix. `sdk/test/routes.ts` has the SDK's case.
