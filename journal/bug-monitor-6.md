Status: fixed
Test: go test ./internal/monitor -count 1 -run '^(TestOneGarbledReplyPausesNothing|TestGarbledRepliesPauseNothingAndHideNothing|TestGarbledTimeOfAHeadPausesNothing|TestGarbledTimeOfAnOldBlockPausesNothing)$'

# One garbled reply from the monitor's own node paused an honest bridge

**How it showed.** A node answered one call for the backing with zero. The monitor paused both ledgers, and kept them paused until
the admin resumed. The simulation had to excuse that.

**Cause.** A well-formed answer was believed. The monitor has one node of each ledger, and standard JSON-RPC does not tie a call's
result to its block.

**Fix.** An answer is evidence only if the node gives it twice. The two requests go out together, so no round trip is added, and the
last state of a node that has gone down still convicts. A head is confirmed by its hash. The reading of history asks once until
something looks wrong, and then asks again, twice.

A node that gives the same false answer twice is a lying node, which SECURITY.md assumes away: nothing that one node says can expose
it. The simulation's garbling nodes do that now and then, and only that is still excused.

**Test.** The first two tests fail when answers are believed at once, the third without the confirmation of heads, and the fourth
when the review does not ask again.

**Cost.** Nearly twice the requests to the monitor's nodes: 58 in the first step, from 30. A garbled announcement of a head delays the
checks of that ledger until its next block.

**Tried against it.** One reply in ten garbled, on either ledger, followed by a theft, and 4,600 seeds of the simulation with the
narrower excuse. The opposite harm, a garbled reply that hides later thefts, is [monitor-8](bug-monitor-8.md).
A further reading found [monitor-10](bug-monitor-10.md) and [monitor-11](bug-monitor-11.md). It read what is asked twice, and found nothing whose
two answers a thief can make differ.
