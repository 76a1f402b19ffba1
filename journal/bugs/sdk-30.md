Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKAnswers(ForTheOrder|AsOfABlock)$/chain'

# `balance` could be that of another chain

**How it showed.** In a second reading of [sdk-26](sdk-26.md). A wallet switched chains while `balance` waited for a new block. With the token at one address on both, it gave 0 for a funded account.

**Cause.** The chain was checked only before the wait, and the other chain's head passed for the new block.

**Fix.** It is checked after the wait too. The balance is read by that block's hash.

**Test.** The node becomes Brindle's after its first head. Without the fix the answer was 0.

**Cost.** One more request.

**Tried against it.** By its author, by reading: an action that is tried again after a refusal checks the chain again.

A second reading saw the test fail without the fix. It was otherwise only read.
Another switched the chain and back, and put two nodes behind one transport. It found [sdk-36](sdk-36.md) and [sdk-37](sdk-37.md). The chain is now checked in the wait itself.
