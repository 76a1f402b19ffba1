Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestADepositOnALostBranchIsHeldAndNeverCalledWaiting)$'

# If three signers bear out a lost branch, a replica calls a minted deposit signing

**How it showed.** It is what the fix of [api-100](api-100.md) left, and takes all that that bug took: a reorg beyond the limit X1, and a replica that has only the lost branch, with a block that is stamped after the delivery.
Besides, two signers have halted or are on that branch, and one of the three that signed the new one lies about its head. The replica said `signing` until it had the new branch.

**Cause.** Most signers' word ended the doubt, but only one of the three that signed the delivery need be honest.

**Fix.** Every listed signer must bear the branch out. It would not do to keep the doubt only while one names another branch, since the honest one may be down, or behind. A replica that lists fewer than all may leave that one out, which is [api-117](api-117.md).

**Test.** The first case, which was the expected failure, and four feeds on the lost branch beside one that is on the new one or is not heard. All fail with a majority.
`TestARepairEndsTheDoubtThoughNoSignerIsHeard` shows that the cost ends with the repair.

**Cost.** After a forgery, or a reorg that replaces what was delivered, one signer that is not heard on the replica's branch makes the pages with a waiting transfer of that lane 503s, at most until the repair.
Once heard, it may go down, until the replica restarts or either ledger has made 4,096 blocks more. A thief gains little, since its three signers could withhold those pages before. `/v1/status` and the client still give the reason.

**Tried against it.** By reading, a sound bridge gets no new 503: there the inbox is ahead only of an index that lags, and three signers then failed to bear that out already.
`theft` and `upheaval` were each played once with the fix, and kept every promise with the judge unchanged. Both kill a signer during the incident, and both had answers with the reason `repair`.
The judge has no excuse for these 503s once an incident is old, so a story in which a signer stays down then would need one.

A second reading saw the tests fail without the fix. With no signer heard, a sound bridge's 503s end once the source is indexed, also after a missed shallow reorg (`TestASoundBridgeNeedsNoSignerOnceTheSourceIsIndexed`).
With all five down after a forgery, the status, reserves, events, another lane and a minted deposit still answer (`TestSignersThatAreNotHeardWithholdOnlyALanesWaitingTransfers`). The runbooks now say so: that of `APIErrors` had the replica taken out of service.
By reading, a request that races a commit sees only 64 blocks of history, so an older reply of a signer can cost it a 503 that a retry does not get.

**Since then.** The 503 and its conditions are gone. Such a transfer is `held`, whatever the signers say ([api-answers.md](../api-answers.md)).
