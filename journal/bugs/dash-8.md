Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^TestEveryClientSendsEveryKindOfTransferUnderEachFork$'

# Under Amsterdam, batches did not fit a ledger's blocks

**Found by** an independent tester, with a payroll of 250 rows and blocks of 45,000,000 gas. The review of 0.4.0 found the same in the SDK.

**How it showed.** Every run of the payroll ended with "execution reverted", and paid no row. The SDK offered a batch of 500 texts again and again, with more gas than a block has.

**Cause.** Batches were sized by Osaka's prices. A contract passes on a module's lack of gas as a revert without a reason, which nothing took for a sign of size.
The margin on an estimate could also take a transaction over the block's limit.

**Fix.** Payrolls, the gateway's batches, signed orders and cancellations are sized by [the tariff](../one-tariff.md). A batch whose estimate reverts without a reason is
`ErrTooLarge`, or `too_much_gas` in the SDK. No margin goes over what a block holds.

**Cost.** A token that reverts without a reason makes a batch look too large, until it is down to one order. `SubmitBatch` and each round of a payroll read one more header.
