Status: fixed
Test: go test ./internal/engine/following -count 1 -run '^TestEachDebtShowsWhatWasPaidAndStruckAndByWhichTransaction$'

# The client calls a burn released whose debt a repair by hand has struck

**How it shows.** It breaks K5. In the story `slips`, an altered repair struck a true burn's debt. Both replicas then called it `voided`, and `trestle status` still called it `owed`.
In the test, a creditor is owed 10 and 20, a call made by hand strikes 10, and the other 20 is paid. The client calls both burns `released`. The audit finds the loss, so the bridge runs on only after a forced resume.

**Cause.** By reading: `addDebt` takes a burn for struck only if less than its own amount was left. The other debts of the creditor hide the strike.

**Fix.** If a repair has struck the creditor's debt since a payout was parked, the client replays that debt from when it was last zero. The logs must add up to it.
What rewound payouts and refunds of forgeries do not cover is taken off the true payouts much as the index does it ([api-11](api-11.md)), and a restoration reopens them.
They are `voided` with the outcome `unknown`. The SDK and the web app have their stages from the API.

**Test.** That case, which was the expected failure, and then its restoration and payment. A forgery that a sound repair has struck does not excuse a later strike. Random histories.

**Cost.** Only for a creditor whose debt was struck: log queries over the life of the debt, or of the Vault if a sum was restored. By reading, the client cannot tell
where the answer depends on a payout that another version of the bridge parked, even after a sound repair.

**Tried against it.** 150 random histories of burns, strikes, restorations and payments never showed more than was paid or owed, nor a voided burn once all was restored.
They had no forgeries, part payments or handover, and were not compared with the index.
A second reading saw the test fail without the fix, and compared the client with the index and the Vault in histories of 12 steps, up to 500 at a time, with forged refunds and payouts, part payments, plans and a handover.
They found [clients-70](clients-70.md), [clients-71](clients-71.md) and [api-85](api-85.md). The client does not always pick the payouts that the index does: after strikes of 20 and 10 from two burns of 30,
it voids one and the index both. Before a handover, neither then showed more than was paid or owed. No history had a reorg.

**Since then.** The contracts record this, and [the client reads it from their state](../client-by-state.md). The code and the test described above are gone, and the `Test:` line names the test that replaces it.
