Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKAnswersAsOfABlock$'

# The SDK believed a node that had just been cut off

**How it showed.** An account was funded just after the SDK's node was cut off. `balance` gave 0, and `send` and `authorize` refused: it "has 0 on Ashgrove, and needs 3".
The payout service gives up on an order that is refused.

**Cause.** [sdk-2](sdk-2.md) and [sdk-6](sdk-6.md) looked only at the head's age, so a node passed for current for a minute. The Go client had been fixed for this ([outside-5](outside-5.md)).

**Fix.** `balance` reads at a block that was made after the call. An action that is refused for what a block shows waits for such a block of that ledger, and tries again.
If the head grows older than `maxHeadAge` first, the answer is not known.

**Test.** The node stands still for 1.5 s, before the money arrived. Without the fix, all three answers were wrong.

**Cost.** A balance or a refusal takes up to a block, in the web app too. On a chain that makes no empty blocks, the web app shows no balance until somebody's transaction makes one.
A `maxHeadAge` over 300 turned the wait off ([clients-28](clients-28.md)), and a slow clock hid as much lag ([clients-24](clients-24.md)), until those were fixed.

**Tried against it.** By its author: the SDK's other scenes, and the web app's. An order that has been sent is never refused, so none is tried again by this.
A second reading turned the wait off, and the test failed. It found [sdk-30](sdk-30.md) and [sdk-31](sdk-31.md). The web app's scenes pass, in a browser too.
By reading, a retry keeps the token's signature and sees an approval that is in a block, so a wallet is asked for neither again.

**Since then.** The SDK no longer claims that its block is the newest, which no reader can prove ([clients-24](clients-24.md)). An answer names its block and is true of it, and a caller who knows of a later one passes `minBlock`.
