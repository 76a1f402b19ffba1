Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestADepositOnALostBranchIsHeldAndNeverCalledWaiting)$'

# A replica on a lost branch with a late block calls a deposit signing, as of a block that has minted it

**How it shows.** It breaks Q1 and Q16, and is what the fix of [api-96](api-96.md) leaves. A reorg that is deeper than the lane's confirmations renumbers a deposit, and it is minted. A replica follows Brindle, but
has only the lost branch of Ashgrove, whose last block is stamped after that delivery. That takes a branch that went on growing, or ledgers whose clocks differ. Unless the replica is `behind`, it calls the deposit `signing`.
That is not final, and lasts until the replica has the new branch. Such a reorg is beyond the limit X1.

**Cause.** The replica has the same blocks as after a forgery, when `signing` with the reason `repair` is the right answer. It took one block of the source that is stamped after the delivery as proof of a forgery.

**Fix.** The doubt now also lasts until most of the listed signers bear the replica's branch out. A signer does so if, when asked after the delivery was indexed, it names by hash a block of that branch which is stamped after the delivery.
One that has halted counts too, since it no longer follows the head. The three that signed the new branch do neither. This holds for unconfirmed and reorged transfers as well.
Doubting for 90 s had been tried first. It hid every forgery for as long, failed `TestFinalIsNeverUndone`, and would not have outlasted a lost branch that keeps growing.

**Test.** That case, which was the expected failure, now with feeds: not heard since the delivery, on the new branch, and with two of them halted or on the lost one.
`TestAForgeryShowsOnceMostSignersAreOnTheReplicasBranchOrHalted` shows that a forgery still gets its reason `repair`, also while the signers are a block ahead of the index.

**Cost.** After a forgery, those pages are 503s for up to half a second more. They stay so until the repair if most signers are down, lag or lie from then on, or are so when a replica restarts. `/v1/status` still gives the reason.

**Tried against it.** Signers that named the lost branch before the delivery, one that is back at the fork, and one at the same height on the new branch. A signer that lies gets past it, which is [api-115](api-115.md).
The story `theft` was played once with the fix, and the judge found no 503 without a cause. It failed on four slow answers of `trestle status`, as it had [before](../outside-runs.md).
`upheaval`, which has a reorg that is too deep, and `deceit` were each played once, and kept every promise.

A second reading saw the test fail without the fix, and found that a halted signer counted for a branch that it had left ([api-116](api-116.md)). Since that and api-115, every signer must name a block of the replica's branch,
and the second test is `TestAForgeryShowsOnceEverySignerHasBeenOnTheReplicasBranch`.

**Since then.** The 503 and its conditions are gone. Such a transfer is `held`, whatever the signers say ([api-answers.md](../api-answers.md)).
