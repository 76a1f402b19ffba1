Status: fixed
Test: go test ./internal/services/gateway/store -run 'TestAMergeDoesNotMissEvents|TestAFaultThatASecondReadDoesNotSee'

# Replicas that pruned side by side called a sound database corrupt, for good

An independent tester found it in the review of 0.4.0, with 13 replicas and a retention of a minute. It also stopped a full-size run at nine minutes.
Every replica answered 503 `needs_recovery`, and told the operator to restore a backup, which would have lost acknowledged payments.

**Cause.** A merge of the indexes read the state, and two round trips later the first row of events, each on a snapshot of its own. If another replica had pruned in between, the row seemed to lack the one before it.
The first reader to return "corrupt" marked every route.

**Fix.** A merge has one snapshot. And no reader raises the alarm any more: `confirmDamage` repeats the transaction without its commit, and only a fault that shows again stops the gateway.

**Cost.** A merge that waited for another replica's does its step again. A request that meets damage takes twice as long to fail.
