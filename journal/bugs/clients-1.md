Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^(TestADroppedPaymentIsNotTakenForItsTwin|TestPayThroughANodeFortySecondsBehindPaysBothParts)$'

# A burn that a reorg dropped was reported as paid and final

**How it showed.** A sender paid in two equal burns. A shallow reorg dropped the first, and the second took its number. Through a node
that still showed the first, `Pay` called both released, and the recipient got 250,000 of 500,000.

**Cause.** An entry holds no reference, and an equal entry in the inbox was taken for the same transfer. `Final` ignored the source. A
receipt and a head could come from different branches.

**Fix.** `transfer.Describe`, which the API shares, gives no end until the transfer is confirmed on its source. `Final` needs that too.
The client reads receipts, logs and state through one view of each ledger, so they are on one branch.

**Test.** The two tests are the original cases. The second lets the node catch up once it has shown the lost branch, and then requires
both parts to be paid. Both failed on the code before the fix. `TestDescribe` fails with the check undone.

**The SDK and the web app.** They take no end from a replica that is behind, and the SDK none for a transfer whose own block is not
confirmed. `TestTheSDKNeverCallsADroppedPaymentPaid` is the original case; the fix in `transfer` alone makes it pass.
`TestTheSDKAnswersForTheOrder/shared_transaction` fails without the SDK's guard.
In a second reading, the original case failed with the guards of `Describe`, `Final` and the SDK all removed.

**Cost.** A reader whose source node lags cannot tell that a transfer was delivered ([outside-1](outside-1.md)), until that node has the confirmations.

**Tried against it.** The lagging node is given a `max_head_age` of an hour, so that age is no guard. A void mark on the twin, a current
node listed beside the stale one, and a reorg that renumbers a batch under `status ID --wait`, which then printed another order's end
(`TestAnIDKeepsToItsTransferWhenAReorgRenumbersABatch`). A second reading ran both tests and read the paths from a receipt to an end, and
found no other way to a twin.

**The API's events.** The stream waits until the source's entry is confirmed before it announces a delivery, so it neither names the twin
nor skips `final`. `TestADroppedBurnIsNotAnnouncedAsItsTwin`, in `internal/services/api`, checks that and the look-up, and fails without the wait.
