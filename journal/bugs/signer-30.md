Status: fixed
Test: go test ./internal/services/signer -count 1 -run '^TestATagOfAnotherBranchMakesNoRepairFinal$'

# A signer took a repair for final by the tag of the branch that had removed it

**How it showed.** In a second reading of [api-41](api-41.md). The destination was final by a tag. A reorg removed a repair, and the tag passed its height before the node had announced the new head.
A halted signer left its epoch, and signed the history that it had halted on, for an epoch that no longer existed.

**Cause.** It took only the number of the tagged block, and applied it to the head that it held.

**Fix.** The tag counts only if the node holds that head afterwards (`Ancestry.TagsOn`).

**Test.** That case, which failed without the fix. A repair that is final on its own branch still ends the halt.

**Cost.** After a first repair, one more header for each block of a destination that has a tag.

**Tried against it.** By reading, two requests that reach nodes on different branches got past it, until [api-52](api-52.md) was fixed.
By reading, the monitor, the coordinator and a signer's source do not have this bug: they read the outbox by the hash of a block on the tag's branch.
A second reading saw the test fail with the fix undone, and found nothing more by reading.
Another ran 300 random histories against the link that it now uses ([api-60](api-60.md)), without a signer, and found no wrong answer.
