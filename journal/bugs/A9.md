Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^(TestAReferencePaysOnceInAnyMix|TestAnOrderIsFoundWhateverLaterBatchesAskFor)$'

# One reference paid twice when batches and single sends were mixed

**How it showed.** An order of 10 took 20: a batch and then `Send`, `Send` and then a batch, or two batches.

**Cause.** A batch's references were only labels.

**Fix.** The `References` contract keeps a running hash of each sender's batches, every call names the history that it checked, and the
client proves against that hash that it has read every batch. [paying-once.md](../paying-once.md) has the design.

**Test.** Each of seven ways of sending pays first, and all seven retry. The original test failed at 7c56a28. With the search of
batches undone, four tests of `client` fail, `TestNoMissingLogMakesAPaidReferenceLookUnpaid` among them.

**The SDK and the web app.** `TestTheSDKAnswersForTheOrder/one_reference` and `/reused_label` cover the SDK. `one_reference` failed in
its original form at 7c56a28, where the second half was found by reading. See also [sdk-1](sdk-1.md).
In a second reading, `one_reference` failed once `send` ignored batches, and `reused_label` once a batch hid the mark.

**Cost.** New contracts. A payment reads all of its sender's batches, and a batch voids unused authorizations.

**Tried against it.** Crashes with both transactions in the pool, racing processes, hidden logs and a successor have tests. A second
reading went through reorgs that swap a batch and an authorization, and found one way to pay twice: [clients-12](clients-12.md). A
direct call of a contract that skips the client's check is not covered. Another reading ran the tests of crashes, races and lagging logs
again, after changing how attempts are repeated.
