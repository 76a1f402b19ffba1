Status: fixed
Test: scripts/forge test --match-test testOnlyItsSubmitterMakesAnOrderThatNamesOne

# A stranger could expire a busy sender's packed orders

**Found by** [the second review of the new ends](../new-ends-second-review.md). No bridge took packed orders yet.

**How it showed.** An owner signed orders 1 to 200. A stranger copied orders 64, 128 and 192 from the pending call and submitted them first. The whole call then made 71 more, and the other 126 had expired.

**Cause.** `burnPacked` lets one owner have more orders under way than its window of 64 holds. That is safe only if they run in order, and anyone could submit any of them.

**Fix.** An order can name the one account that may submit it. That costs 8 gas.

**Limits.** An owner that names nobody must keep at most 64 orders public, as with `burnSigned`. A gateway that sends more of one owner's in a call must require that they name its key.
