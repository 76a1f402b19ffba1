Status: fixed
Test: make check-promises STORIES=gateway

# The outside judge blamed the gateway for a stranger's dropped submission

**How it showed.** `gateway` failed "a cancelled payment is paid on no branch" for one order of 272 that were cancelled.

**Cause.** The story's own stranger had submitted that order, and a reorg had dropped the stranger's transaction. Its recipient was blocked, so the gateway set it aside and never sent it.
The story cancelled it three and a half minutes later, and the gateway answered `cancelling`, which was true. The judge counted a payment on any branch, by anyone.

**Fix.** The judge passes over a payment only if the story itself sent its transaction, and a reorg had dropped its block before the cancellation was asked for. Any payment by the gateway still counts, on any branch.
