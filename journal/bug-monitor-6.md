Status: open
Test: go test ./internal/monitor -count 1 -run '^(TestOneGarbledReplyPausesNothing)$'

# One garbled reply from the monitor's own node pauses an honest bridge

**How it showed.** A node answers one call for the backing with zero. The monitor pauses both ledgers, and keeps them paused until
the admin resumes. The simulation has to excuse that.

**Cause.** A well-formed answer about state is believed. The monitor has one node of each ledger, and standard JSON-RPC does not
tie a call's result to its block.

**Fix.** None was built. Asking again before pausing would not help against a node that repeats itself, and would give up the
pause on the last state of a node that has gone down, which `TestForgeryIsPausedByTheLastStateOfANodeThatIsDown` requires. Reading
everything twice doubles each step's requests, and makes the failure rarer without ending it. The simulation's excuse is narrower:
it covered the rest of a run once a node might garble, and now covers only a process that was given a garbled reply.

**Test.** It is expected to fail on the pause.

**Cost.** None.

**Tried against it.** The opposite harm, a garbled reply that hides later thefts, is [monitor-8](bug-monitor-8.md).
