Status: open
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKRestsNoRefusalOnTheTagOfANodeThatLags$'

# Behind a load balancer, the SDK can refuse a deposit for a finality tag that has caught up

**How it shows.** It breaks K7, and is what the fix of [sdk-58](bug-sdk-58.md) leaves. One node behind a URL gives the heads. Another, whose tag is hours old, is asked for the tag both before and after the new block.
The SDK throws a `RefusedError`: finality is "behind". Nothing is sent, so no money is at risk.

**Cause.** `admitUnderTag` asks for the tag by name. No call asks for it as of a given block.

**Not fixed.** Left to try: ask for the tag and the newest block in one batch, and measure the lag between those two. A wallet's transport has no batches, so there the answer would have to be "not known".

**Test.** That case, as an expected failure. The node that lags is a fake.
