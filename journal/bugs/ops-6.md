Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestRestoredTablesSayWhatThoseOfVersion1Do|TestOldTransfersAreNotDeniedWhileTheirLogsAreMissing|TestARepairedOldBridgeIsRestoredOnceItIsDrained)$'

# After a takeover, a rebuilt index lost version 1's transfers and denied them

**Found by** an independent test of the operator's tools.

**How it showed.** After the runbook's rebuild, an account's list had one transfer of two, and the old deposit's hash got a 404.

**Cause.** Old transfers came only from the tables that version 1 had written. A replica without them, or with tables that ended early, answered as if it knew all.

**Fix.** Such a replica reads the old ends' logs in final blocks, into tables of the same shape with the prefix `v1_`. It saves its progress with each page, and never writes to version 1's own tables.
It uses the result once the old bridge is closed and drained, and the logs add up to the old contracts' counts, hashes and debts. Until then a hash that it lacks, and a list that reaches back before the handover, get a 503.

**Test.** The first compares answers and event IDs with those from the database that version 1 wrote. The second withholds each of the old Vault's logs in turn.
The original case, with the real version 1, failed before the fix and passes with it. No test has a repair of version 1 that moves a cursor back.

**Rerun** with the fixes of [world-5](world-5.md) and [depot-2](depot-2.md): the original script exits 0, with 2 of 2 transfers listed.

**Cost.** A rebuild also reads the old bridge's logs, before the new bridge's. If the nodes lack those, or refuse one block's as too many, the 503s last, and the log says why.
