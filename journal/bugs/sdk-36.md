Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKAnswersAsOfABlock$'

# With two nodes behind a transport, a refusal could rest on the one that was cut off

**How it showed.** In a second reading of [sdk-30](sdk-30.md). One node lacked the sender's money. The other showed a new block, the action was tried again on the first, and it threw a `RefusedError`.
So it did when a wallet gave another chain's block as the new one, and switched back.

**Cause.** Once any new block had been seen, the next refusal was passed on, whichever block it rested on.

**Fix.** It must rest on a block that is stamped no earlier. Otherwise the action is tried again, and after five tries the answer is not known. The chain is checked after every wait for a block.

**Test.** The scenes "node that lags answers again" and "switched chain and back". Both failed without the fix.

**Cost.** One more request for each refusal.

**Tried against it.** By reading, a call that has sent a payment is never refused, so none is tried again.
In a second reading the first scene failed without the fix, but **the second passed**, since Brindle's block is now stamped too early to count as new. The scene "switched chain for a new block" stamps it later, and fails without the comparison of the stamps
(`TestTheSDKRestsNoRefusalOnAnOldTagOrAnotherChain`). That reading also sent other requests than those for a head to the node that lags, and found [sdk-58](sdk-58.md).

**Since then.** The SDK no longer claims that its block is the newest, which no reader can prove ([clients-24](clients-24.md)). An answer names its block and is true of it, and a caller who knows of a later one passes `minBlock`.
