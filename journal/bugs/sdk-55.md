Status: open
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKLinksAnOldPayment$'

# Under a tag, the SDK cannot repeat an old order through a pruned HTTP node

**How it shows.** In a second reading of [rpc-46](rpc-46.md), with no fault. The check of a paid reference throws "too far back" from 28,191 blocks on, which is four days of Ashgrove. Nothing is sent.
By reading, it also does after a change of the confirmations, and from 20,000 blocks on without EIP-2935. A provider whose quota is less than the walk can end it sooner.

**What was fixed.** It threw from about 10,200 blocks on. It now has the client's limit, and reads the headers 16 at a time.

**Why it is open.** For the reason of [rpc-53](rpc-53.md). The shorter link was tried here too, and taken out.
By reading, the record of references does not help: it names the block that used a reference, but neither its hash nor what was paid.

**Until then.** Repeat such an order through a WebSocket or an archive node, and never with a new reference.

**Test.** A payment 200,000 blocks old, as an expected failure. Six ages up to 2.6 million blocks, with and without old states, show that no block of a replaced branch passes. The node is a fake.
