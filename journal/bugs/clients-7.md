Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^(TestABatchGoesAfterAReorgFreesEarlierNonces)$' && go test ./internal/engine/following -count 1 -run '^(TestAWaitEndsWhenAReorgLeavesItsTransactionInThePool)$'

# Batches hung after a reorg

**How it showed.** A stored batch never went if the reorg had also dropped an earlier payment of its account. A wait for a batch that
the reorg left in the pool, behind the freed nonce, never ended.

**Cause.** A batch was tied to one nonce. `Wait` took "pending" for progress, however long it lasted.

**Fix.** A batch has no nonce of its own since [A9](A9.md), so a retry takes the lowest free one. `Wait` returns `ErrUnconfirmed`
once a transaction that was in a block has been in the pool for ten blocks, and says to send the order again.

**Test.** The original form of the first test failed at 7c56a28. The second fails with the limit undone.

**The SDK and the web app.** `wait` throws an `UnconfirmedError` once a transaction has been in no block for ten blocks; without that,
`TestTheSDKOutlivesAReorg/dropped_batch` hung for 60 s. `/freed_nonce` passes because a retry takes the lowest free nonce; its original
form failed at 7c56a28.
In a second reading, `/freed_nonce` failed once the SDK remembered its last nonce. See also [sdk-8](sdk-8.md).

**Cost.** None.

**Tried against it.** The dropped batch is offered again behind the gap. The lab's ledger refuses it, so the second test plays that case
to the waiter alone. A second reading ran both tests and read the waiter's ends, and found nothing more.
