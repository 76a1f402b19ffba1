Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestADepositOnALostBranchIsHeldAndNeverCalledWaiting)$'

# A list of feeds that is out of date can end the doubt about a lost branch

**How it showed.** It breaks Q1 and Q28. In a second reading of [api-112](api-112.md). A rotation replaces a signer before the delivery, and the replica still lists the old five.
The new one is the one honest signer of the new branch. The replica called the minted deposit `signing`.

**Cause.** It counted the feeds.

**Fix.** Each of the destination's signers must be the one that some feed says it is. That is not signed, but a feed counts for one name, so a liar who takes another's leaves out its own.

**Test.** That case. It fails without the fix. `TestASoundBridgeNeedsNoSignerAfterARotationOrARebuild` has such a list on a sound bridge.

**Cost.** That of [api-117](api-117.md), for a list that is out of date.

**Tried against it.** A second reading ran no new case, and found no fault. By reading, the name can be made up by a further listed feed that lies, such as a removed signer's, or a liar's that is listed twice. That is a third lying feed.

**Since then.** The 503 and its conditions are gone. Such a transfer is `held`, whatever the signers say ([api-answers.md](../api-answers.md)).
