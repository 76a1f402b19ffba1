Status: fixed
Test: go test ./internal/engine/following -count 1 -run '^TestAfterForgedCopiesTheStatusesAddUpToWhatIsOwedAndPaid$'

# A burn stays voided after a plan has set a forgery off against its wrong strike

**How it shows.** It breaks K5. In random histories, in a second reading of [outside-16](outside-16.md). A call made by hand strikes a burn of 20, and a forged payout of 20 is parked for the same creditor.
The plan finds the debt right, and neither voids nor restores. The creditor is owed 20, but the client and the index call the burn `voided`, with the outcome `unknown`.
They did so too where the plan struck only a part of the forgery. The money is right.

**Cause.** By reading: both reopen a struck payout only at a restoration. Before the fix of outside-16 the client called this burn `owed`. That fix stays, since it ended a false `released`.

**Fix.** No log says that a plan has set a sum off, so both now say that they cannot tell. The client does so for a struck true payout if one that was parked for that creditor after the strike is forged, rewound or another version's.
The API answers 503 if a later repair has rewound a debt to that creditor, or a later refund to it matches no deposit. A payout that was restored is `owed` as before. The SDK and the web app have their stages from the API.

**Test.** In the client, forged payouts and refunds of 20 and 30, before and after the payment. In the index, three forgeries on both databases. In the API, the 503. A later burn keeps its status in each.
The client's and the API's cases failed without the fix.

**Cost.** That payout may never have a status again, and by reading each page of the API that holds it is a 503, in the list of all transfers too. It takes a struck true debt and a forgery for the same creditor.
The status of a struck payout takes the client more requests: the creditor's debt up to the head, and for a refund its deposit.

**Tried against it.** No earlier test of the index's repairs and debts reaches the doubt.
A second reading played 240 random histories of 18 moves through the client, and as many through the index, with true and forged burns and refunds, copies, payments and sound repairs. The 120 without a strike by hand never reached the doubt in either, so no way was found for a thief or a stranger to cause the 503 alone.
After a strike by hand, one forgery does. The histories found [clients-74](clients-74.md) and [api-88](api-88.md), which by reading are older than this fix. In six more of the client's and three of the index's, the `owed` payouts added up to more than the debt. Each had a strike by hand and a payment, and by reading a payout that is paid in part is `owed` whole. They were not traced further.
The histories had no reorgs and no handover, and were not kept. The explanation of the outcome `unknown` now allows for a wrong repair.
Events do not wait for this doubt, since it would stop every stream for good. They called the payout `voided`, and now say `unknown` ([api-102](api-102.md)).

**Since then.** The contracts record this, and [the client reads it from their state](../client-by-state.md). The code and the test described above are gone, and the `Test:` line names the test that replaces it.
