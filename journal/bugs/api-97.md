Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestLookUpsAndEventsSayWhatTheEscrowSaysOfEachDebt$'

# A retired bridge's API calls a burn voided whose debt its successor has restored and paid

**How it shows.** In a second reading of [api-85](api-85.md), whose fix caused it. It breaks K5. A repair of the successor, made by hand, strikes 10 of an inherited debt of 30, and the 20 is paid.
Another repair restores the 10, which is paid too. The old index leaves that burn `voided`, with the outcome `unknown`. Without that fix it said `released`, from the first payment on.

**Cause.** The index reads only a successor's payments ([api-87](api-87.md)). A payment of a restored debt looks like one of the successor's own payouts to that creditor.

**Fix.** A payout that a successor's payment fell short of is `voided` only while the successors owe that creditor nothing, which the nodes are asked as in api-87, and have paid it nothing since. Otherwise its page is a 503.
Taking the fix of api-85 out would bring back a worse bug, and so would letting later payments reopen the payout.

**Test.** That case, on both databases, after the restoration and after its payment. It failed without the fix. It replaces the index's expected failure, since the check is the API's.

**Cost.** That payout, and any list's page that holds it, is then a 503 for good, even if the later debt was the successor's own. It takes a wrong repair first.

**Tried against it.** A second reading saw the test fail without the fix, on both databases. What it tried of the shared check is in api-87. Events and webhooks still gave `voided` ([api-102](api-102.md)).
Since the fix of [api-98](api-98.md) the index reads the restoration, and this burn is `owed` and then `released`.

**Since the permanent contracts.** The Escrow names the range that it pays, strikes or restores, so this fix and its tests went with the guessing ([the index on those contracts](../index-by-ranges.md)).
