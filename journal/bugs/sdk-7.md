Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKCopesWithNodesAndWallets$/^idle_ledger$'

# On a ledger without empty blocks, one failed send hung the SDK

**How it showed.** The node failed one `eth_sendRawTransaction`, or lost the transaction. The SDK never sent it again.

**Cause.** It acted once for each new block, and such a ledger makes a block only for a transaction.

**Fix.** It looks at the same block again after 30 s, and sends again, at the same fee, if the node does not have its nonce. A
wallet's ten minutes now run out on such a ledger too.

**Test.** The head stands still while the node fails one transaction and loses the next. Without the fix, only the test's signal
ended the call.

**Cost.** One look every 30 s while a ledger is idle or halted.

**Tried against it.** `TestTheSDKRefusesAnOrderOnlyIfItCannotBePaid`, which halts a ledger, still passes.
A second reading, which ran nothing, found that the resend takes only a nonce that the node shows as free, or its own.
