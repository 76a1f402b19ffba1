Status: open
Test: go test ./client -count 1 -run '^(TestASlowClockDoesNotHideTheLagOfBothLedgers)$'

# A slow clock hides nodes of both ledgers that lag by as much

**How it showed.** With a clock that is a minute slow, and nodes of both ledgers that keep making blocks a minute late, an old block proves an
absence. `status` then calls a new transaction unknown, or gives an earlier stage.

**Cause.** The client judges a block's age by its own clock and by the other ledger's ([clients-2](bug-clients-2.md)).

**Fix.** None is possible from the clock and the nodes. All that the client sees is exactly what it would have seen a minute earlier with a true
clock and current nodes, when that answer was right. It would take a further source of time, and the signers are not believed.

**Test.** It is expected to fail: a block from before the question proves the absence.

**Cost.** None. A retry with the same reference still pays once, and what is called final is final.

**Tried against it.** A true clock shows the lag, and so do current nodes of the other ledger (`TestASlowClockDoesNotHideANodesLag`).
