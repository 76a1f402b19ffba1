Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestLookUpsAndEventsSayWhatTheEscrowSaysOfEachDebt$'

# A restoration goes to a burn that a forgery has made good, and a later burn stays voided

**How it showed.** It breaks K5. In random histories, in a second reading of [clients-71](clients-71.md). A call made by hand strikes a burn of 10. A forged payout of 10 is parked and paid, and the plan sets one off against the other.
Another call by hand strikes a burn of 20, and the plan restores that. The index calls the first burn `owed`, and the second `voided`. In that history the client called both `owed`, so 30 where 20 is. The money is right.

**Cause.** By reading, `restore` reopens the oldest struck payout first, and too little is left for the second. The doubt of clients-71 covers only a payout that is still struck, and only forgeries after its own strike.

**Fix.** The doubt of clients-71 now covers a payout that was parked before a strike, and not paid before a restoration that followed. The API answers 503 for it in two cases.
Either a true payout of that creditor is still struck, and a debt has turned out suspect since the creditor's first strike. Or one has since the first strike after this payout, and the debt was paid in full between that strike and the restoration.
The client cannot tell for a restored payout that a paid forgery may have covered in full. It still calls the second burn `owed`.

**Test.** That case in the client, and in the index on both databases, before and after the payment. A later burn keeps its status. A second case in the index has a parked forgery that the plan strikes in part. Each failed without the fix.

**Cost.** Those payouts may never have a status again, and each page of the API that holds one is a 503. The doubt needs a restoration, which follows only a wrong strike. It can take in a payout that was never struck.
Once Ashgrove has had a repair, each parked payout costs the index one more query, and more if its creditor's debt was struck since.

**Tried against it.** 300 random histories of seven moves through each, with burns, strikes by hand, forged payouts, payments and plans. The 75 without a strike by hand never reached the doubt, and no true burn was `voided` after the last plan.
They found the second case, which a first version missed. The index's `owed` payouts now never exceed the debt in them. The client's do in 13, each with a paid forgery: by reading, that covers a part of a burn, which is then `owed` whole.
The histories had no refunds, reorgs or handover, and were not kept. As in clients-71, events do not wait for this doubt, and named the wrong burn until they said `unknown` ([api-102](api-102.md)).

A second reading saw the tests fail without the fix. In 60 random histories of 12 moves on SQLite, with a third of the moves undone by a reorg, the index always had the stages and doubts of a new one. Twelve reached a doubt.
Both cases, and a plain restoration, kept their answers in the API through a handover, the successor's payment, a reorg of that and a second handover. The client was not tried across a handover.
The new query uses `debts_struck` on both databases, and the indexer does not run it. With 2,000 parked burns for one creditor and a sound repair, a page of 100 took under 0.2 s.
What follows that query was slow after a restoration among many struck payouts ([api-103](api-103.md), [api-104](api-104.md)).

**Since the permanent contracts.** A restoration names its range, so this fix and its tests went with the guessing ([the index on those contracts](../index-by-ranges.md)).
