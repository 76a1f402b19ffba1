Status: fixed
Test: go test ./internal/tools/admin -run TestAnUrgentCallThatWaitsOutlastsADeadLedger

# A pause gave up on a ledger that was down

**Found by** [trying the routes](../trying-routes-first.md). `trestle admin pause` reported the dead ledger and did not try it again, so that end ran once its ledger was back.

**Fix.** A pause or a cancellation that waits, as `pause` does by default, tries each unread ledger every second, and says so once a minute. The other ledgers are not held up. With `--wait=false` it fails at once, as before.
