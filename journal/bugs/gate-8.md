Status: fixed
Test: go test ./internal/services/gateway/... -count 1 -run 'PaidByHandStillRunsItsLink|StaysOpenUntilItsLinkIsFinal'

# A batch that ended before its link had run stopped the treasury for good

**How it showed.** An independent test of the gateway paid a sealed `ledger_reference` by hand, and restarted the gateway. Every later deposit stayed `queued` as `ledger_unreachable`.

**Cause.** A batch ended with its members, so no new leader sent it, and all later batches named its link.

**Fix.** A linked batch stays open until its link is final. One that an older release has ended too early is opened again, as in [ops-3](ops-3.md).

**Test.** Both fail with the old rule. In the original case the next deposit now succeeds.

**Cost.** One more small commit for a batch whose members end first.
