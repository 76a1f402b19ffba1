Status: fixed
Test: go test -C lab ./ledger -count 1 -run '^TestFolderWithoutItsSnapshotsIsRefused$'

# A folder without `raft/snapshots` panicked at the start

**How it showed.** `panic: log not found`, where the manual promises an exit with the reason.

**Cause.** The library reads every entry after its snapshot, and panics if one is missing.

**Fix.** `openDisk` reads them first, and refuses the folder.

**Test.** It failed before the fix.

**Cost.** None.

**Tried against it.** A second reading read `checkLog`, and found nothing. Its tests passed under `-race` on a busy machine.
