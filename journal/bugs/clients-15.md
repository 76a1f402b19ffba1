Status: fixed
Test: go test ./internal/chain/txmgr -count 1 -run '^TestOnlyUnderpricedRaisesAFee$'

# A node that merely failed drove a payment's fee up

**How it showed.** Each attempt that met a rate limit or a lost connection raised the fee and the tip by half. By reading, half a minute
of that on Brindle reaches `max_fee_gwei`, and all of the tip is then paid.

**Cause.** Any error was taken for another process holding the nonce.

**Fix.** The fee rises only after a node has refused the transaction, or has taken it and not included it.

**Test.** It failed on the code before the fix.

**Cost.** None.

**Tried against it.** Processes that fight over nonces still get through (`TestRacingProcessesPayAReferenceOnce`).
A further reading ran the test and read the fix, and found [clients-20](clients-20.md).
