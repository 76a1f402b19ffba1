Status: open
Test: go test ./client -count 1 -run '^TestABurnThatAForgeryHasMadeGoodIsNotCalledVoided$'

# A burn stays voided after a plan has set a forgery off against its wrong strike

**How it shows.** It breaks K5. In random histories, in a second reading of [outside-16](bug-outside-16.md). A call made by hand strikes a burn of 20, and a forged payout of 20 is parked for the same creditor.
The plan finds the debt right, and neither voids nor restores. The creditor is owed 20, but the client and the index call the burn `voided`, with the outcome `unknown`.
They did so too where the plan struck only a part of the forgery. The money is right.

**Cause.** By reading: both reopen a struck payout only at a restoration. Before the fix of outside-16 the client called this burn `owed`. That fix stays, since it ended a false `released`.

**Fix.** None was tried. By reading, the repair that rewinds the forgery must count as a restoration. The client would then have to read the Vault's whole life after every sound repair, or two payouts could be made good by one sum.

**Test.** That case, for the client, as an expected failure.
