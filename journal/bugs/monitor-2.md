Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestTrueDepositsMintedEarlyArePausedWithTheDefaultSettings)$'

# True deposits that were minted early only raised an alert

**How it showed.** With the default settings, a lane 0 deposit minted on 2 to 6 of its 8 confirmations raised `suspicious`.
7c56a28 had paused for it.

**Cause.** The fix of [A5](A5.md) asks whether a lost branch could have made the entry final in time, and assumed blocks a
second apart.

**Fix.** Ashgrove's `min_block_time` is 12 s by default, as its blocks are. One gap may still be a second, which costs no
conviction. If the ledger shows faster blocks, the monitor falls back to a second, and then to zero.

**Test.** Eighteen early mints in three lanes must each be paused by the source's next block. Thirteen fail with the old default.

**Cost.** On an Ashgrove without fixed slots whose blocks the monitor has never seen less than 12 s apart, set `min_block_time`
lower. Where slots were missed, a lost branch may have filled them, and the monitor allows for that.

**Tried against it.** `TestShorterBranchPausesNothing`, the random mishaps and the simulation pass with the new default.
A second reading ran 4,600 seeds of the simulation, and read how the lab stamps a longer branch: it keeps to the slots, so it cannot
make an entry final sooner than the monitor allows. Other block times were only read.
