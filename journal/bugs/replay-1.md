Status: fixed
Test: go test -C lab ./sim/gatewaysim -run TestASeedReplaysExactly -replays 100

# A seed of the gateway's simulation did not always replay

**How it showed.** After [open-5b](open-5b.md) had changed what seed 4 does, the test failed now and then. One run in 36 differed by 2 ms, just after a frozen replica had woken and lost its lease.

**Cause.** A context keeps its children in a map of pointers. With over eight, the order of cancelling them follows their addresses, which the runtime's threads and even the length of the run's folder name move.

**Fix.** The simulation's runtime cancels a context's children by age.

**Test.** It fails only now and then without the fix. Of 24 runs of seed 4 in folders with names of two lengths, there were four different results before, and there is one now.
