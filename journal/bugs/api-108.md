Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestLookUpsAndEventsSayWhatTheEscrowSaysOfEachDebt$'

# After a successor's strike, a retired bridge's API calls a paid burn `owed` or `voided`

**How it showed.** It breaks K5 and Q13. In a second reading of [api-98](api-98.md), whose fix caused the first two cases. Burns of 10 and 20 are inherited, and the strikes are made by hand. The money is right.

| The successor | The API said | Before that fix |
| --- | --- | --- |
| Pays 15, and strikes the other 15 | `owed` for the 10, for good, though no Vault owes anything | A 503 |
| Strikes 5 twice, and pays 20 | `voided` for both | `voided` and `released` |
| Parks 10 of its own, pays 30 in parts, and strikes 10 | `owed` for both, in the last `final` | Not tried |

**Cause.** A successor's strike now goes the way of the Vault's own, which had these faults ([api-109](api-109.md)). A strike takes whole payouts, and only as many as cover its sum. A part payment ends none.

**Fix.** A strike that leaves nothing owed ends all of the creditor's true payouts, so each gets an event, which says `unknown`. A struck true payout is a 503 if the other struck payouts cover the sums that were struck.

**Test.** The three cases, the first two on both databases, and the first on to a restoration and its payment. Each failed without the fix.

**Cost.** Such a payout, and any page that holds it, is a 503 until it is restored. A later payment in full used to make it `released`. The index's schema is version 12.
A payout of which only a part was struck is still `voided`, with the outcome `unknown`.

**Tried against it.** By its author only: 130 of the histories of api-98's second reading, of which 4 in 300 had failed, and 100 of those of [api-102](api-102.md), with part payments. None failed, and no plan led to `unknown`.

A second reading found [api-110](api-110.md) and [api-111](api-111.md), both after planned repairs. Otherwise plans gave definite answers in 160 histories with forged burns and refunds, part payments and a stop between the ledgers,
and in a plan of two calls that was stopped after the first. In 240 more, with reorgs past repairs, the API and the client were each asked 7,295 times. The only doubt was that of [clients-71](clients-71.md), for one payout in each. It was not traced.

**Since the permanent contracts.** The Escrow names the range that it pays, strikes or restores, so this fix and its tests went with the guessing ([the index on those contracts](../index-by-ranges.md)).
