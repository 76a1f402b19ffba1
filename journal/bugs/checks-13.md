Status: fixed
Test: go test ./internal/plumbing/daemon -count 1 -run '^TestAFreeAddressIsNotGivenOutAgain$'

# The daemon's tests can lose the port that they chose

**How it showed.** On a busy machine, `TestReadinessGivesItsReasonAndLivenessDoesNotDependOnIt` failed once with `address already in use`. It could fail CI. The product is not affected.

**Cause.** `freeAddress` had the kernel choose a port, and closed it. The kernel could then give it out again, to the test's own next call or to another process. Which of those happened is not known.

**Fix.** It leaves a closed connection on the port. While that lingers, the kernel does not choose the port, and a listener that names it still gets it. No test's steps or demands changed.

**Test.** 400 addresses must all differ. Without the fix it failed 5 runs of 5.

**Cost.** None.

**Tried against it.** By its author: the test that failed passed 200 times with `-race` on a busy machine, and the package 3 times.
A second reading found no test's steps or demands changed. The new test failed 5 runs of 5 without the fix. With it, that test and the one that failed passed 10 times with `-race` on a busy machine, and the package once.
