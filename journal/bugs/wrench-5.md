Status: fixed
Test: go test ./internal/services/gateway/store -run TestAFileThatSchema12WroteToAfterAnInterruptedUpgradeOpens

# An upgrade that stopped early made the next one call a sound SQLite file damaged

An independent tester found it in the review of 0.4.0. The first start was killed before it had migrated, or had the wrong key. 0.3.0 then went on, and the next upgrade told the operator to restore a backup.

**Cause.** The file gets its checksums before the migration, and apart from it. 0.3.0 still opens that file, and writes pages without them.

**Fix.** A file's tables now say whether its checksums count. One that lacks the tables of schema 13 is checked for integrity and copied with new checksums, whatever its first page has. The doctor judges it in the same way.

**Cost.** Each start reads the file's list of tables once more. An upgrade that was interrupted copies the file again.
