Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestDustThatAReorgDropsDoesNotUndoAResume$'

# A stranger's dust and a reorg undid a forced resume of the Vault

**How it showed.** In a second reading of [monitor-34](monitor-34.md), though it is older than that fix. The Vault is short, and is given a millionth just before its forced resume. A reorg drops the gift,
and the monitor paused again. No money is at risk.

**Cause.** The resume accepted the state before its block, with the gift.

**Fix.** If less than 1% of the named shortfall has been given since the pause, or since the last final block, the resume accepts the state without it.

**Test.** It failed without the fix, for a recent loss and for a final one. It also checks that the next loss of a millionth pauses.

**Cost.** By reading, a loss in the resume's own block, or in one that the monitor misses, that such a gift covers is found only once it is final. A larger gift that a reorg drops still undoes the resume.

**Tried against it.** The monitor's tests, by its author. A second reading saw the test fail without the fix, and wrote no new case.
A further reading ran 32 new cases, with gifts of a millionth and of 700, after a recent loss and a final one. A gift that was dropped before or after a restart or a wipe paused nothing.
A gift that stayed and was then taken paused both ledgers in 24 s, and in 8 s after a wipe if more was taken. If just the gift was taken while the monitor was down, that took 6 minutes, which is the cost above.
