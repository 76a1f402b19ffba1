Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestARecoveryNeedsNoLogsFromBeforeItsBackup

# A recovery needed logs from long before its backup

**Found by** an independent test of the gateway. With the backup's last batch pruned by the node, it could not finish.

**Cause.** It asked whether the database knew a link only after reading it.

**Fix.** It asks about each link's predecessor, whose hash it has already.

**Test.** It fails without the fix.

**Cost.** None.

The case that first showed it has not been run again.
