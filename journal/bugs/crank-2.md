Status: fixed
Test: go test ./internal/services/gateway/store -run TestAWebhookThatIsAddedAgainAfterALossGetsTheEventsSince

# After a recovery, a webhook that had been added since the backup missed payments' ends

An independent tester found it by following the runbook. The gateway pays while the owner has yet to repeat the lost changes to accounts. A webhook that was then added again began after the newest event, so its receiver never heard of those ends.

**Fix.** A route records its last event when it goes stale. Until the owner has confirmed the accounts, a new webhook begins after that one.

**Cost.** A webhook that really is new, and is added in that time, also gets the events since the restore.
