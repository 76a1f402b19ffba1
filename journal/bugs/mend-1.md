Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestARecoveryEndsThoughAQueuedPaymentIsOlder

# A recovery could not end if a queued payment was older than a repair whose logs were gone

**Found by** reading the fix of [auditor-3](auditor-3.md), and shown on simulated ledgers. With any flags the command stopped at "cannot read the bridge's repairs", and the gateway answered 503.

**Cause.** Such a payment made the command read the repairs before `--new-since`, and nothing could end the payment before that step.

**Fix.** If the nodes lack those logs, the command lists the standard payments that were queued before `--new-since`. Once `--cancel` names them all, it ends them as `void_unknown` and goes on.
It does not do so unasked, since other nodes may have the logs.

**Test.** It fails without the fix.

**Cost.** None for a recovery that could end before.

**Since then.** Those payments are now [in doubt](../payments-in-doubt.md) until an operator settles them, and need no `--cancel`.
