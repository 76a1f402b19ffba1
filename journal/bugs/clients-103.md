Status: fixed
Test: go test ./internal/engine/following -count 1 -run '^TestEachDebtShowsWhatWasPaidAndStruckAndByWhichTransaction$'

# After a strike by hand, the client calls a burn `voided` that may have been paid in full

**How it showed.** It breaks K5. In a second reading of [api-109](api-109.md), whose fix for this was the API's alone. Of burns of 30 and 10, a strike by hand takes 15, and 25 is paid. The client called both `voided`.

**Cause.** It strikes the newest payouts until they cover the sum, so the last can make an earlier one needless.

**Fix.** It cannot tell for a payout if the others that were struck with it cover the sum.

**Test.** That case, on to a restoration and its payment. It fails without the fix.

**Cost.** Such a payout has no status until it is restored.

**Tried against it.** By its author only, with the planned histories of [api-108](api-108.md).
A second reading played the histories of [api-113](api-113.md) through the client, with one forged refund, two, and a burn. It called the later burn `voided` throughout, which is right.
A third saw the test fail without the fix.

**Since then.** The contracts record this, and [the client reads it from their state](../client-by-state.md). The code and the test described above are gone, and the `Test:` line names the test that replaces it.
