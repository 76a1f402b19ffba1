Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestAResumeThatWaitsDoesNotEndALaterPause$'

# `resume --wait` ended a pause that began while it waited

**How it showed.** While the command waited for a repair to be final, somebody paused again. It then resumed from that pause, which its
operator had never seen. A second reading found it.

**Cause.** Each try read the pause's number anew.

**Fix.** The command keeps the number that it first read, and stops if there is a later one.

**Test.** It failed without the fix.

**Cost.** After another pause, the operator has to run the command again.

**Tried against it.** The same check guards the repetition after a reorg ([recovery-8](recovery-8.md)).
A second reading ran the test and read the check. It found nothing.
