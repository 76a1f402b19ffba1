Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestADepositOnALostBranchIsHeldAndNeverCalledWaiting)$'

# A rotation that removes a signer can end the doubt about a lost branch

**How it showed.** It breaks Q1. In a second reading of [api-117](api-117.md), whose fix left it. A replica on a lost branch lists four of five signers, and the fifth is the one honest signer of a delivery on the new branch.
The replica answers 503, until a rotation removes the fifth. It then calls the minted deposit `signing`. By reading, so does one that is restarted without that feed after any such rotation.

It takes a reorg that is deeper than the confirmations, two signers that lie, and a timelocked rotation that runs while the replica and the other two are still on the lost branch.

**Cause.** The feeds are counted against the present signers, and not against those of the delivery.

**Fix.** Each state that the index stores says since which block it has read the same signers. The feeds end the doubt only about a later delivery.

**Test.** That case, which was the expected failure. In `TestOnlyARotationAfterAForgeryKeepsItInDoubt`, a rotation before the delivery costs nothing, nor does one that a reorg has undone.

**Cost.** After a forgery, or a reorg that replaces what was delivered, the pages with a waiting transfer of that lane are 503s until the repair if the signers change, or if the index read no state with these signers before that delivery.
That is usually so for an index that is built afterwards. The runbook rotates stolen keys before the repair, so it follows every theft of keys ([checks-14](checks-14.md)). By reading, a sound bridge gets no new 503. The index's schema is version 13.

**Tried against it.** By its author only. By reading, it misses a rotation that is made and undone between two states that it reads, as while the replica is down. It still counts feeds, so a list must be brought up to date after a rotation.
A second reading saw the test fail without the fix, and showed both: [api-114](api-114.md) and [api-118](api-118.md). A sound bridge got no 503 after a rotation, or with a rebuilt index.

**Since then.** The 503 and its conditions are gone. Such a transfer is `held`, whatever the signers say ([api-answers.md](../api-answers.md)).
