Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestADepositOnALostBranchIsHeldAndNeverCalledWaiting)$'

# A replica on a lost branch calls a deposit confirming, as of a block that has minted it

**How it shows.** It breaks Q1 and Q16. At 216cfba, in the story `outages`, a replica was frozen through a reorg of six Ashgrove blocks, and thawed just after two of its three Ashgrove nodes froze.
It kept the lost block 74, and followed Brindle to block 164. It called `deposits/0/7920` confirming, with 2 of 8 confirmations. The reorg had made that deposit number 7882, and Brindle's block 161 had minted it.
The answer was marked `behind`, was not final, and was true at `as_of.time`, 17 s earlier. It was one of 1,626 answers.

**Cause.** By reading: the replica answers 503 only if an equal entry was delivered under the transfer's own number (`MayBeDelivered`). Here that number went to another entry, and the two blocks in `as_of` are of no one history.

**Fix.** If a lane's inbox has taken entries that the indexed outbox does not have, a page with one of that lane's unconfirmed or reorged transfers is a 503.
That ends when the source is current and indexed 90 s past the last delivery, since it was then a forgery.

**Test.** A reorg swaps two deposits, which was the expected failure, drops the first, or adds a third. `TestAMintedDepositIsNotCalledReorged` has a replica that missed a transaction's return. All failed without the fix.

**Cost.** Those pages, lists too, are also 503s for about 90 s after a forged delivery, and until its repair whenever the source is `behind`. A read of an unconfirmed transfer takes one more query for each lane.

**Tried against it.** By its author: after a forgery, `confirming` comes back once the source is past it.
The story `outages` was played once more and kept every promise, but no two runs are alike, and it may not have met this case.

A second reading saw each test fail without the fix. A transfer that has all its confirmations on the lost branch was still called `signing`, which is [api-96](api-96.md).
It looked for needless 503s, with either side's index up to three deliveries ahead, in two lanes and with refunds (`TestALaggingSideAddsNoDoubtOnAnHonestBridge`). Every transfer in doubt was one that `MayBeDelivered` already refused.
By reading, that holds at any load, since an honest inbox outruns the index only once it has taken every indexed entry. The one new 503 is then for a reorged transfer, and only if the replica still lags after
catching up with its nodes. The event feed and webhooks do not read the doubt, so they hold nothing back. No run at peak was made for this.

**Since then.** The 503 and its conditions are gone. Such a transfer is `held`, whatever the signers say ([api-answers.md](../api-answers.md)).
