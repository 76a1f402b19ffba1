Status: withdrawn
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKAnswersAsOfABlock$/^old_payment$'

# Under a tag, the SDK cannot repeat an old order through a pruned HTTP node

**How it shows.** In a second reading of [rpc-46](rpc-46.md), with no fault. The check of a paid reference throws "too far back" from 28,191 blocks on, which is four days of Ashgrove. Nothing is sent.
By reading, it also does after a change of the confirmations, and from 20,000 blocks on without EIP-2935. A provider whose quota is less than the walk can end it sooner.

**Cause.** The SDK linked the payment's block to the head, header by header, in case one URL served two branches.

**Why that cannot be kept.** Such a URL can change branch at any height, and only the two headers at that seam do not fit. A client that skips any header can thus get the same replies as from a sound node,
so the proof costs a request for every block since the payment ([rpc-53](rpc-53.md)).

**Withdrawn.** The SDK no longer claims a right answer through a URL that mixes branches: that is a faulty node. It asks once whether the payment's block is the node's block at that height, which notices
a reorg between two reads. An order of any age can now be repeated through a pruned node. Never paying twice does not rest on this, since the contract decides that from its own state.

**Test.** A payment 200,000 blocks old, under a tag, through a node with only its newest state. Repeating it, and refusing another amount under its reference, take at most 30 requests together.
