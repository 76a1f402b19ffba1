Status: open
Test: go test ./client -count 1 -run '^TestOneRefundOfTwoCopiesOfADepositIsNotCalledVoided$'

# The client calls both refunds of a deposit's two copies voided, though one is owed

**How it shows.** It breaks K5. In random histories, in a second reading of [clients-71](bug-clients-71.md). Stolen keys deliver two copies of a deposit of 20, and both refunds are parked.
The plan strikes 20, and leaves 20 for the deposit. The client calls both refunds `voided`, with the outcome `unknown`. The index calls the first `owed`. The money is right.

**Cause.** By reading, it is the limit of [clients-22](bug-clients-22.md): `wasDisplaced` takes a refund for true only if there is a deposit for every copy.

**Fix.** None was tried. The client would have to pick as the index does: each deposit makes one copy true, a minted one or else the oldest.

**Test.** That case, as an expected failure.
