Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestOneGarbledReplyPausesNothing|TestGarbledRepliesPauseNothingAndHideNothing|TestGarbledTimeOfAHeadPausesNothing|TestGarbledTimeOfAnOldBlockPausesNothing|TestOneLiarOfThreeNodesPausesNothingAndHidesNothing)$'

# One garbled reply from the monitor's own node paused an honest bridge

**How it showed.** A node answered one call for the backing with zero. The monitor paused both ledgers, and kept them paused until
the admin resumed. The simulation had to excuse that.

**Cause.** A well-formed answer was believed. The monitor has one node of each ledger, and standard JSON-RPC does not tie a call's
result to its block.

**Fix.** An answer is evidence only if the node gives it twice. The two requests go out together, so no round trip is added, and the
last state of a node that has gone down still convicts. A head is confirmed by its hash. The reading of history asks once until
something looks wrong, and then asks again, twice.

That left a node that gives the same false answer twice, which the simulation still excused. It was the oracle's only excuse for a pause.
No fix is possible with one node: it can answer every request as a true node of a robbed bridge would, and the monitor must pause for
that one. So a monitor now takes three or more nodes of a ledger (`panel.go`). Every answer is that of more than half, and so of an honest node.
That includes a revert, a missing block, the nonce, and whether a pause was taken. The head is that of the slowest node within 3 s, because a liar
could otherwise vouch for heads that only one honest node has, and refuse to be read there.

The excuse is gone. In the simulation the monitor has either three nodes, of which one garbles freely, or one that never repeats a lie. What
it has learned is now saved and kept whatever it was told.

**Test.** The first two tests fail when answers are believed at once, the third without the confirmation of heads, and the fourth
when the review does not ask again. The fifth has seven kinds of liar, and all of them at random, beside an honest node that lags. It requires calm, and then a pause
for a theft. It fails when the liar is the only node, and when the head is the majority's newest.

**Cost.** Nearly twice the requests to the monitor's nodes: 58 in the first step, from 30. A garbled announcement of a head delays the
checks of that ledger until its next block. With three nodes, each request goes to all, two must be up, and the pause can be up to 3 s later.

**Tried against it.** One reply in ten garbled, on either ledger, followed by a theft, and 4,600 seeds of the simulation with the
narrower excuse. The opposite harm, a garbled reply that hides later thefts, is [monitor-8](monitor-8.md).
A further reading found [monitor-10](monitor-10.md) and [monitor-11](monitor-11.md). It read what is asked twice, and found nothing whose
two answers a thief can make differ.
The random liar showed that one failed read of the roles raised `blind` until the ledger's next block. They are now read again in the next step.
A liar beside an honest node that is further behind is two bad nodes of three: it can make the monitor blind, which alerts.
A second reading found that a liar's words could still set the pause's fee cap ([monitor-17](monitor-17.md)). A liar whose head went back and forth by three
blocks hid no forgery on either ledger. Beside a liar and a node 3 s behind, a forgery in each of Ashgrove's twelve seconds was paused within 22 s.
A node that hangs could delay a pause by a block ([monitor-19](monitor-19.md)).
