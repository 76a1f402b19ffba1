Status: limit
Test: none

# An order that is in a batch during a repair keeps its reference until it expires

**Found by** an independent test of repairs. The order is `passed_over`, and its reason says to sign again. The new one gets 409 `reference_in_use` until the old one has expired.

**Why it stays.** The refusal is true, names the payment and ends within 24 hours. It needs an order that outlives the timelock, so a timelock under 24 hours.
A batch follows its orders by their references, so if both were in batches, both would show the one transfer. And the old one may yet end as `voided`, if it was delivered before the reorg.

A second reading agrees that it is a limit, and notes that the advice to sign again should say when. The row in docs/limits.md does.
