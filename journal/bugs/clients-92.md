Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestACallIsReportedAfterAnOutageThoughItsFirstBlockIsReplacedAndPruned$'

# An admin's call that had lost its nonce waited for good if its first block was replaced and pruned

**How it showed.** In a second reading of [clients-66](clients-66.md), whose fix caused it. A reorg replaced the head at which the call was sent, another command took its nonce, and the node was out of reach for more blocks than it keeps states.
The command then said every minute that it could not tell whether the call was made. No answer was wrong, and by reading a pause or a cancellation was not held up.

**Cause.** The search ends at that head, or else at a block in which the nonce was still free. That takes a state which the node no longer has.

**Fix.** Once such a state has been missing for a minute, the command ends. It says that it cannot tell, and to run it again, which does only what is missing.
Ending the search at that height would miss a call that the reorg put lower, as in `TestACallIsFoundBelowTheHeadThatItWasSentAt`, and make it twice.

**Test.** That case, which failed without the fix. The command must end so, with no second transaction, and the next run must make the call.

**Cost.** The operator has to run the command again, even if the state would have come back later.

**Tried against it.** The admin's tests. The same steps need no second run on a node that keeps its states. A second reading saw the test fail without the limit, and found nothing more.

**Since then.** No command searches blocks. A call keeps one nonce, and ends with its receipt or with "cannot tell" ([admin-sending](../admin-sending.md)).
