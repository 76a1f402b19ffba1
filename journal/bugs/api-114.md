Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestADepositOnALostBranchIsHeldAndNeverCalledWaiting)$'

# A rotation that is made and undone unseen can end the doubt about a lost branch

**How it showed.** It breaks Q1 and Q28. In a second reading of [api-112](api-112.md), whose fix left it. Between two states that a replica reads, a signer is rotated in, a delivery of the new branch is made, and the rotation is undone.
All five listed feeds name the lost branch, and the replica calls the minted deposit `signing`. That is not final, and lasts until the replica has the new branch.

It takes a reorg that is deeper than the confirmations, two signers that lie, and two timelocked rotations, while the replica and the other three stay on the lost branch.

**Cause.** The index compares the signers of the states that it reads. The epoch would not show it, since only a repair raises that.

**Fix.** The index asked the signers in order to tell a forgery from its own lost branch, and it does not need to know. Where an inbox's count and hash are not a
prefix of the indexed outbox, the lane's unfinished transfers are `held`, which is true in both cases. No signer is asked, so no rotation matters.

Two earlier fixes were built and dropped, because both turned a plain forgery into 503s until the repair: never to end the doubt on the signers' word, and to take any
commit of several blocks for a possible rotation.

**Test.** That case, and five other ways of being on a lost branch.
