Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^(TestAClientNeverAnswersFromBeforeItsOwnPayment|TestALagThatTheClockHidesMakesNoAnswerFalse)$'

# Behind a load balancer, a refusal could rest on the node that was cut off

**How it showed.** In a second reading of [sdk-30](sdk-30.md), which found [sdk-36](sdk-36.md). One of two nodes behind a URL lacked the sender's money. The other showed a new block, the order was tried again on the first, and it was refused: it "has 0".

**Cause.** Nothing tied the second try to the block that had been shown to be new.

**Fix.** That try takes no head that is stamped earlier. It asks for 5 s, and then has a doubt, which still lets the order be sent but not be refused.

**Test.** A node that answers for 3 s, and for good. It failed without the fix.

**Cost.** Just after a reorg to a shorter branch, a refusal can be "cannot tell".

**Tried against it.** The client's other tests, and the end-to-end ones.
In a second reading the test failed, with the refusal, once the block that was shown was forgotten. In 200 more cases each request for a head went at random to the node that lags, one to nine times in ten. Every order was signed, and none refused.

**Since then** the Go client has lost its wait for a new block and for the signers' clocks and heads, and names the blocks of each answer ([why](../status-without-an-index.md#answering-at-once)). The test named above now holds the outcome.
