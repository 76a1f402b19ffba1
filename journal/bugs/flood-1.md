Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestShortBatchesLeaveHalfOfABlockWhoseTimeIsNotKnown

# Short batches filled a small block, so payments missed it

**Found by** `account-flood`, in which the accounts that do not flood reached a block after 13.9 to 14.5 s at p99, against a limit of 14 s.

**Cause.** While a gateway knows no block time, it seals a short batch every 0.4 s. Their fixed gas alone filled a block of 3,000,000 about 2.4 s before it was made.

**Fix.** Short batches are spaced to take at most half of a ledger's gas. [The journal](../accounts.md#where-the-last-two-seconds-went) has the options and the runs.
