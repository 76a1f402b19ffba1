Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^(TestTheCommandsAdviceToRetryPaysOnce)$'

# The command line's advice to retry paid twice, and so did an empty `--ref`

**How it showed.** Pasted into a shell, the advice for `rent $500 May` named another reference, and a deposit of 10 took 20. So did a
no-break space and a carriage return. `--ref ""` made up a new reference on each run, and `--to ""` paid the sender.

**Cause.** The advice quoted as Go does, and an empty value passed for a flag that was not given.

**Fix.** A reference is quoted for the shell. One that is not printable ASCII is not printed, and the advice says "the same --ref". Any
empty flag of a user's command exits 64.

**Test.** It pastes the advice into `sh`. On the code before the fix, it failed at the first reference.

**Cost.** None.

**Tried against it.** Apostrophes and backticks, and an empty `--config`, which fell back to another file and so to another key. A second
reading ran the test and read the quoting, and found nothing.
