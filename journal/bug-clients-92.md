Status: open
Test: go test ./internal/admin -count 1 -run '^TestASearchEndsThoughItsFirstBlockIsReplacedAndPruned$'

# An admin's call that has lost its nonce waits for good if its first block is replaced and pruned

**How it shows.** In a second reading of [clients-66](bug-clients-66.md), whose fix caused it. A reorg replaces the head at which the call was sent, another command takes its nonce, and the node is out of reach for more blocks than it keeps states.
The command then says every minute that it cannot tell whether the call was made. No answer is wrong, and by reading a pause or a cancellation is not held up.

**Cause.** The search ends at that head, or else at a block in which the nonce was still free. That takes a state which the node no longer has.

**Why it is open.** No fix was built. Ending the search at that height would miss a call that the reorg put lower, as in `TestACallIsFoundBelowTheHeadThatItWasSentAt`, and make it twice. It would have to go on to a block that was final when the call was sent.

**Until then.** Stop the command and run it again. It does only what is missing.

**Test.** It is expected to fail. The same steps pass on a node that keeps its states.
