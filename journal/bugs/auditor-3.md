Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestNewSinceLiftsNoDoubt

# `recover --pay-queued --new-since` paid a doubtful queued payment again

**Found by** an independent test of the fix of [porter-4b](porter-4b.md). A payment of 700 was queued in the backup, paid, dropped by a reorg and let stand by a repair. Its recipient got 1,400.

**Cause.** The recovery took `--new-since` on trust and deleted the doubts before its review, though the database showed that the payment was accepted before that time.

**Fix.** If an unsent payment was accepted before the time, the recovery reads the repairs as it does without the flag, and reviews the queue with all doubts. Only then does it delete the old ones.

**Test.** It fails without the fix. The original case now passes.

**Cost.** With the flag, one more pass over the queue. With such a payment, the recovery needs the earlier repairs' logs, and also voids a like payment that was queued after the time.
