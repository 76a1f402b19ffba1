Status: open
Test: go test ./internal/api -count 1 -run '^TestASignerThatIsRotatedInKeepsALostBranchInDoubt$/and_out_again'

# A rotation that is made and undone unseen can end the doubt about a lost branch

**How it showed.** It breaks Q1 and Q28. In a second reading of [api-112](api-112.md), whose fix left it. Between two states that a replica reads, a signer is rotated in, a delivery of the new branch is made, and the rotation is undone.
All five listed feeds name the lost branch, and the replica calls the minted deposit `signing`. That is not final, and lasts until the replica has the new branch.

It takes a reorg that is deeper than the confirmations, two signers that lie, and two timelocked rotations, while the replica and the other three stay on the lost branch.

**Cause.** The index compares the signers of the states that it reads. The epoch would not show it, since only a repair raises that.

**Fix.** Two were built, and both withheld the stage after a plain forgery with every signer heard, until the repair.

- Never to end the doubt on the signers' word. That failed `TestAForgeryShowsOnceEverySignerHasBeenOnTheReplicasBranch` and `TestOnlyARotationAfterAForgeryKeepsItInDoubt`.
- To take any commit of several blocks for a possible rotation. That failed the second test.

A fix is possible, and was not built: the index could read the `SignersSet` logs. No count covers those, so nodes could still leave them out.

**Test.** That case, as an expected failure.
