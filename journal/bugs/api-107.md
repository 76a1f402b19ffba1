Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestLookUpsAndEventsSayWhatTheEscrowSaysOfEachDebt$'

# A retired bridge's API voids a true burn when its successor strikes an inherited forgery

**How it showed.** It breaks K5. In reading the fix of [api-98](api-98.md). It shows before that fix too. Burns of 10 and 20 are parked, and then two forgeries of 5. The bridge is handed over, and the successor strikes the 10 that is forged.
The creditor is paid 30, and the old API calls the burn of 10 `voided`. The money is right.

**Cause.** The index knows a forged payout by the repair that rewinds it, and the old Vault has had none. So it takes the payout of exactly the sum.

**Fix.** A payout that a successor struck is a 503 if either of the old inboxes has taken entries that its source does not show. Its events say `unknown` ([api-102](api-102.md)).

**Test.** That case, before and after the payment. It failed without the fix. The other burn keeps its status.

**Cost.** That payout, and any page that holds it, is a 503 for good, though the repair was sound. It takes a handover with a forgery unrepaired, which `trestle admin` refuses.

**Tried against it.** A second reading saw the test fail without the fix, and read it without result. A third ran six new cases: forged refunds, part payments, a strike that leaves nothing, a second successor, and a repair of only the Minter or of only the Vault's cursors. None gave a wrong answer.

**Since the permanent contracts.** The Escrow names the range that it pays, strikes or restores, so this fix and its tests went with the guessing ([the index on those contracts](../index-by-ranges.md)).
