Status: open
Test: go test ./internal/chain/bridge -count 1 -run '^TestThreeKeysCannotUseUpAFillWithOneUnit$'

# Three keys can destroy open fills outside the caps

**Found by** the review of 0.4.0.

**How it shows.** The README said that "the daily caps limit what can be taken". Three keys take the cap of each of a route's two ledgers, on every route that trusts them.
They can also use up each open fill with a forged entry of one unit, which the caps count as one unit.

**The caps** are a limit: [assay-2](assay-2.md) proves that two ledgers cannot share one. P4 now names all of this, and [random runs](loose-11.md) hold the contracts to it.
`trestle deploy` shows one route's sum, and does not add up the routes that share signers.

**The fills.** The Minter checks an entry's header against its lot, and not its payment. The fix is built, and not in service:
with [the next ends](../next-ends.md#2-a-fill-belongs-to-its-payment), only an entry of the whole amount takes a fill, and that amount goes to the filler.
