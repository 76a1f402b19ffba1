Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKRestsNoRefusalOnAnOldBlock$/^contract_deployed_since$'

# Two refusals of the SDK waited for no new block

**How it showed.** In a second reading of [sdk-30](bug-sdk-30.md). A contract account had just been deployed on the destination, whose node did not show it yet. Its payment to itself was refused.
By reading, so was a deposit for a finality tag that had since caught up.

**Cause.** [sdk-26](bug-sdk-26.md) left those two checks out.

**Fix.** They wait for a new block too, and are then tried again.

**Test.** The first case, which failed without the fix. The tag's has no test.

**Cost.** Those refusals take up to a block.

**Tried against it.** The SDK's other scenes. It has had no second reading.
