Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKAnswersAsOfABlock$'

# With a slow clock, the SDK waited for a stopped node for as long as the clock was slow

**How it showed.** In a second reading of [sdk-26](sdk-26.md). With a clock an hour slow and a node that had stopped, `balance` did not return. By reading, nor would a refused `authorize`. Neither takes a signal.

**Cause.** Only the head's age ended the wait, and by that clock the head was in the future.

**Fix.** The wait itself lasts `maxHeadAge` at most.

**Test.** That case, with a limit of 2 s. Without the fix it was still waiting after 20 s.

**Cost.** None.

**Tried against it.** By its author: the SDK's other scenes with old heads, and the web app's.

A second reading saw the test fail without the fix. It was otherwise only read.
Another ran a node that had stopped with a `maxHeadAge` of an hour, where there is now a wait too ([clients-28](clients-28.md)), and an API that gives no time. Each wait ended.

**Since then.** The SDK no longer claims that its block is the newest, which no reader can prove ([clients-24](clients-24.md)). An answer names its block and is true of it, and a caller who knows of a later one passes `minBlock`.
