Status: fixed
Test: go test ./internal/services/gateway/recovery -count 1 -run '^TestAnOrderWhoseLogsArePrunedDoesNotStopARecovery$'

# One order with pruned logs stopped a recovery

**Found by** reading the recovery.

**How it showed.** A queued order's reference had been paid before the nodes' oldest logs. Every run of `gateway recover` failed, before it read `--cancel`, so the gateway stayed at 503.

**Cause.** The review gave up on any failed look-up.

**Fix.** It warns that the order may have been paid, and lists it as queued. The ledger pays no reference twice, and the gateway does not end the order until a node shows what it paid. Any other failure still stops the run.

**Cost.** None.
