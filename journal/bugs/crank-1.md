Status: fixed
Test: go test ./internal/services/gateway/store -run TestABackupHasNoFileUnderItsNameUntilItIsWhole

# An interrupted `gateway backup` left an empty file that restored as a good backup

An independent tester found it by killing the command. The file passed for a new database, so a restore of "the newest backup" lost every payment that an older one had.

**Cause.** The command created the backup's name first, and filled the file in place.

**Fix.** It fills a draft, syncs that, and then links it to the name. A command that is killed leaves only a file `.draft-…`, which can be deleted.
