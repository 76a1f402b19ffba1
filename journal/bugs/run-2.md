Status: fixed
Test: go test ./internal/services/gateway/store -count 1 -run 'WaitsForAMissingStandby'

# The runbook's PostgreSQL backup could not be recovered by the runbook

**How it showed.** An independent test of the runbooks restored a base backup of a primary with a synchronous standby. `gateway recover` timed out, and nothing named the cause.

**Cause.** The backup keeps `synchronous_standby_names`, so every commit waited for a standby that was gone. No document had steps for a restore.

**Fix.** Opening the database and the doctor name that cause and its cure, and a commit that times out names the standby. The runbook has the steps. The gateway does not lift the wait itself, since that would drop the operator's guarantee.

**Test.** It expects an error that did not exist. A copy of the original script that follows the new step recovers, and pays once.

**Cost.** One query at each start.
