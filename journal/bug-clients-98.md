Status: fixed
Test: go test ./internal/admin -count 1 -run '^TestAnEarlierCommandsTransactionDoesNotPassWhateverTheClockSays$'

# Through a node that lagged, `refuse` could still say "done" for an earlier command's transaction

**How it showed.** In a second reading of [clients-97](bug-clients-97.md). With a `--max-head-age` of a day, `refuse` and `allow` were run, and `refuse` again exactly 4,096 s after the first, through a node that had seen neither.
It said "done" and exited 0, and the recipient was allowed.

**Cause.** Only the clock's second, modulo 4,096, set the two transactions apart.

**Fix.** Every call that is not timelocked ends in eight random characters, as a pause does. Only timelocked functions hash their data, and those keep the extra gas ([clients-99](bug-clients-99.md)).

**Test.** That case, which failed without the fix.

**Cost.** A little gas. What `--send` sends is eight bytes longer than what `--calldata` prints.

**Tried against it.** The admin's tests, and the drills. It has had no second reading.
