Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestADepositOnALostBranchIsHeldAndNeverCalledWaiting)$'

# A replica that lists only some signers takes their word for a lost branch

**How it showed.** In a second reading of [api-115](api-115.md), whose fix left it. After that bug's reorg and delivery, a replica that does not list the one honest signer of the new branch called the minted deposit `signing`.
The manual's example listed three feeds.

**Cause.** Every listed signer was taken for every signer.

**Fix.** The doubt also lasts while the replica lists fewer feeds than the destination has signers. The example lists five.

**Test.** That case, with all but one listed. It fails without the fix.

**Cost.** After a forgery, or a reorg that replaces what was delivered, such a replica's pages with a waiting transfer of that lane are 503s until the repair, or until it lists them all.

**Tried against it.** A second reading found [api-112](api-112.md). By reading, a rotation that adds a signer only brings the cost above. It counts feeds, so it does not notice one that is listed twice, or that is no signer's. Since [api-118](api-118.md) it matches their addresses.

**Since then.** The 503 and its conditions are gone. Such a transfer is `held`, whatever the signers say ([api-answers.md](../api-answers.md)).
