Status: fixed
Test: go test ./internal/services/signer ./internal/services/monitor/... -count 1 -run '^(TestARecordSurvivesAPowerCutDuringAndAfterASave|TestARecordOlderThanTheWindowIsStillCompared|TestMonitorFrozenInMidStepPausesNothing|TestAClaimIsDatedOnlyByAClockReadAfterIt|TestLogsFromAnotherBranchConvictNobody|TestGiftOnAnotherBranchIsNoLoss|TestSkippedBlockFromAnotherBranchConvictsNobody)$'

# Six guards could be removed with no test failing

**How it showed.** The signer's fsync, directory sync, order of copies and check of an old record, and the monitor's check of a
log's branch and its dating of claims.

**Cause.** No test cut the power, froze the monitor within a step, or answered from another branch.

**Fix.** Each has a test. The monitor's check of the branch is now three guards: on logs, on skipped blocks and on old states. The
second still had no test, and the third is new.

**Test.** Each guard was removed in turn. The first test failed for each of the three disk guards, the second for the old record,
the next two for the dating, and the last three for the branch.

**Cost.** None.

**Tried against it.** Dropping the oldest claims in place of the newest fails `TestBusyThiefCannotStayAheadOfALaggingNode`.
A second reading ran the monitor's tests and read its guards, and found nothing.
Another ran the signer's tests and read its store: no crash can damage both copies of a record. If a disk does, the signer waits for
its operator with the files intact, since they may hold a halt; an empty disk gives it no such sign.
