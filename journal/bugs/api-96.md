Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestADepositOnALostBranchIsHeldAndNeverCalledWaiting)$'

# A replica that missed a deep reorg calls a deposit signing, as of a block that has minted it

**How it shows.** In a second reading of [outside-21](outside-21.md), whose fix did not cause it. It breaks Q1 and Q16. A reorg that is deeper than the lane's confirmations renumbers a deposit before any
delivery, and it is minted. A replica that follows Brindle, but has only the lost branch of Ashgrove, calls it `signing`. That is not final, and lasts until the replica has the new branch.

**Cause.** Only unconfirmed and reorged transfers were doubted when an inbox had taken what the indexed outbox does not have.

**Fix.** A page with a `signing` or `ready` transfer of such a lane is a 503 too, while the source is `behind` or has no block that is stamped after the last delivery.
`behind` alone would not do: a replica whose nodes are cut off is not marked so until a block is overdue, and in this case it is not. Doubting for 90 s, as for unconfirmed transfers, was tried first,
and hid a forgery's reason `repair` for as long, which failed `TestFinalIsNeverUndone`.

**Test.** That case, which was the expected failure, by ID, by transaction and in a list. A second test has a forgery, whose reason `repair` shows after one block of the source, and not while that is behind.

**Cost.** After a forged delivery those pages are 503s until the source's next block, and until the repair whenever the source is `behind`. A source that makes no empty blocks makes one with the pause.
A read of a waiting transfer takes one more query for each lane.

**Tried against it.** By its author: `TestALaggingSideAddsNoDoubtOnAnHonestBridge` still finds no new doubt. By reading, it allows nothing for the ledgers' clocks. If most of a replica's nodes have a block of the lost branch that is
stamped after the delivery, and it is not yet `behind`, that looks just like a forgery, and it says `signing`. That is [api-100](api-100.md).

A second reading saw both tests fail without the fix. It looked for 503s after a sound repair of three kinds of forgery, before and after the resume and with the source `behind`, and found none
(`TestASoundRepairLeavesNoWaitingTransferInDoubt`). By reading, a page in doubt costs the nodes only the query of their heads that all waiting requests share.
The stories `theft` and `upheaval` were played once with the fix, and kept every promise. Of their 108 statuses with this 503, one was of a confirmed transfer, 2 s before the pause, when the judge excuses any silence.
It has no excuse for such a 503 after a later theft, or from a replica whose source is `behind` later in an incident.

**Since then.** The 503 and its conditions are gone. Such a transfer is `held`, whatever the signers say ([api-answers.md](../api-answers.md)).
