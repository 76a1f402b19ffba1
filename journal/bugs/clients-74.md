Status: fixed
Test: go test ./internal/engine/following -count 1 -run '^TestAfterForgedCopiesTheStatusesAddUpToWhatIsOwedAndPaid$'

# The client calls both refunds of a deposit's two copies voided, though one is owed

**How it showed.** It breaks K5. In random histories, in a second reading of [clients-71](clients-71.md). Stolen keys deliver two copies of a deposit of 20, and both refunds are parked.
The plan strikes 20, and leaves 20 for the deposit. The client calls both refunds `voided`, with the outcome `unknown`. The index calls the first `owed`. The money is right.

**Cause.** By reading, it is the limit of [clients-22](clients-22.md): `wasDisplaced` takes a refund for true only if there is a deposit for every copy.

**Fix.** The client picks as the index does: each deposit makes one copy true, a minted one or else the oldest. For a refund that it so picks among too many copies, it says that it cannot tell.
The surplus refunds stay `voided`, and the creditor's other payouts keep their stages. Calling the pick `owed` was not tried: no log says which copies the plan let stand, and a wrong pick would void a true burn.

**Test.** Six histories, before and after the payment. Three failed without the fix. The other three, with a copy that was minted or paid, must keep their answers.

**Cost.** That refund has no status in the client, for good, once a repair has changed its creditor's debt. The API still tells. It takes stolen keys and a creditor whom the dollar refuses.

**Tried against it.** All 1,320 histories of five moves with a deposit and a parked refund, out of deposits, burns, and copies that are minted, refunded or parked, each followed by a sound repair.
In 181 the old client's `owed` payouts did not add up to the debt. The new one is in doubt in just those, and adds up in the rest. The histories had one amount, one repair, no reorgs and no handover, and were not kept.
A second reading saw those three fail without the fix. It played 300 random histories of three rounds, each with deposits, burns and parked refunds of two amounts and a sound repair. A third of the rounds were undone by a reorg, and some debts were paid.
The `owed` payouts never exceeded the debt, and added up to it wherever none was in doubt. 151 histories reached a doubt. They had no handover, and were not kept.

**Since then.** The contracts record this, and [the client reads it from their state](../client-by-state.md). The code and the test described above are gone, and the `Test:` line names the test that replaces it.
