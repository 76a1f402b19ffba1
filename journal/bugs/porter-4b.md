Status: open
Test: go test ./internal/services/gateway/treasury -run TestWhatARepairLetStandIsNotPaidAgainThoughNoGatewaySawThat

# A payment is paid again if a too-deep reorg drops it and the database is lost before its note

**Found by** reading the fix of [porter-4](porter-4.md). It takes a reorg that needs a repair, and a loss of the database before a gateway has sent the dropped batch again.
By reading, a customer's order that had `succeeded` before such a reorg never gets that note, since the gateway has stopped following it. Sent again after a loss, it is refused by the ledger and fails.

**Cause.** The reorg erased the only public record of the key. The repair names the sender, the recipient and the amount, and of a burn not even the sender.

**Left to try.** Have the recovery read the repair's orphans, and refuse as doubtful any key with the recipient and amount of one. That would also refuse new payments that are alike.

**Until then.** After such a recovery, do not resend requests that had been delivered before the reorg.
