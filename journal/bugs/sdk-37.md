Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKAnswersAsOfABlock$'

# Two refusals of the SDK waited for no new block

**How it showed.** In a second reading of [sdk-30](sdk-30.md). A contract account had just been deployed on the destination, whose node did not show it yet. Its payment to itself was refused.
By reading, so was a deposit for a finality tag that had since caught up.

**Cause.** [sdk-26](sdk-26.md) left those two checks out.

**Fix.** They wait for a new block too, and are then tried again.

**Test.** The first case, which failed without the fix. So does the tag's, in `TestTheSDKRestsNoRefusalOnAnOldTagOrAnotherChain`, whose tag is a fake.

**Cost.** Those refusals take up to a block.

**Tried against it.** The SDK's other scenes.
A second reading saw the first test fail without the fix, and added the tag's. A tag that stays a day behind is still refused. By reading, neither check reads at the block that it waits for, which is [sdk-58](sdk-58.md).

**Since then.** The SDK no longer claims that its block is the newest, which no reader can prove ([clients-24](clients-24.md)). An answer names its block and is true of it, and a caller who knows of a later one passes `minBlock`.
