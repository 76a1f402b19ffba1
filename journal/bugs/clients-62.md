Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestTheAdminsAnswersNameTheTimesOfTheirBlocks$'

# The admin's answers did not name the times that the README said to check

**How it showed.** In a second reading of [clients-24](clients-24.md). `admin status` named a block and no time, and "Nothing to do" named neither.

**Cause.** Only the audit and the client had been given them.

**Fix.** Both name each block and its time.

**Test.** It looks for them in both answers.

**Cost.** Both lines are longer, and a script that matches `Nothing to do.` with its full stop must change.

**Tried against it.** A second reading saw the test fail without the status's time, and found nothing in the repository that matches the old lines.
