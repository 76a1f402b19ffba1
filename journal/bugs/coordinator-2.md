Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestReleasesResumeAfterATokenPause$'

# Under geth's fee cap, releases never resumed after a pause of the token

**How it showed.** Ten minutes after a pause of 48 s, nothing had been released, and both coordinators' offers were over the node's cap of 1 ETH.

**Cause.** Each reverted batch raised the fees by half, and only a success lowered them.

**Fix.** A revert raises the fees only if a rival took the Minter's one delivery. An offer that the node's cap refuses is lowered to fit ([D2](D2.md)).
A standby that finds the inbox refusing every batch gives the leader the first block afterwards.

**Test.** The original case, which now also bounds the tip and the reverts. It fails when every revert raises the fees. Without the standby's
part, 66 batches reverted, against the 12 that were in flight.

**Cost.** If the leader dies during the pause, delivery resumes one block later.

**Tried against it.** A second reading ran the test and read the fix, and found nothing. It ran no other pause than those of 3,000 new seeds, which passed.
