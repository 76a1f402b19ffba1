Status: open
Test: go test ./internal/api -count 1 -run '^TestALateBlockOfALostBranchDoesNotShowAMintedDepositWaiting$/^beside_a_signer_that_lies$'

# If three signers bear out a lost branch, a replica calls a minted deposit signing

**How it shows.** It is what the fix of [api-100](bug-api-100.md) leaves, and takes all that that bug took: a reorg beyond the limit X1, and a replica that has only the lost branch, with a block that is stamped after the delivery.
Besides, two signers have halted or are on that branch, and one of the three that signed the new one lies about its head. The replica says `signing` until it has the new branch. That is not final.
By reading, two liars need only one other such signer, and a second deep reorg that halts a signer can stand in for a liar.

**Cause.** Three feeds bear the branch out, and two name blocks that the replica lacks. A forgery gives the same replies if two signers lie. If the two are not heard, so does a forgery while they are down.

**Why it is open.** The one honest signer of the new branch may be the one that is not heard, so only asking all five to bear the branch out would do. Then after any forgery, one signer that is down or stolen would make every page
with a waiting transfer of that lane a 503 until the repair. A forgery means that three keys are stolen. That was judged worse than this bug, and was not built.

**Test.** The first case, as an expected failure.
