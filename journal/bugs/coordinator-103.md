Status: open
Test: go test -C lab ./sim -count 1 -run '^TestALargeReleaseGoesThroughAtTheMaxFeeDespiteRestarts$'

# At the max fee, a large release is late after restarts, missed slots or lost sends

**How it shows.** This is what is left of [coordinator-100](coordinator-100.md) and [coordinator-102](coordinator-102.md). Under the least burst cap, with the base fee at 85% of `max_fee_gwei`,
a burn of 250,000 waited 30 s or more in 67 of 200 histories, and up to 57 s. All had restarts or missed slots. With every seventh reply lost from afar, it waited up to 98 s.
If a lone coordinator's node acknowledges every seventh transaction and drops it, the release was still waiting after 188 s, when the run ended. No transfer is wrong.

**Cause.** The release must open a block, and at the max fee nothing can replace a small batch that is pending before it. `holdsBack` prevents only the batch that is sent as a block falls due.
By reading, a new process knows nothing of its pending batches, a wait for a missed slot ends after 4 s, and a dropped batch leaves those behind it pending at the next head. These histories were not traced.

**Why it is open.** coordinator-100 has three attempts. The two that held back for longer made smaller releases late or doubled the reverts. None was aimed at restarts or dropped sends, and no fix is shown to be impossible.
The one that was kept helps in most histories, but not in all: the test's wait is 32 s without it, and with two near coordinators and dropped sends one went from 38 s to 82 s.

**Until then.** Keep `max_fee_gwei` well above the base fee, or the Vault's burst cap well above the largest transfer.

**Since releases are timed.** `makeWay` and `holdsBack` are gone, and [no batch is sent as a block falls due](../planning-by-cost.md). The first history now passes.
In [48 histories](../coordinator-review.md) with one coordinator at 500 ms that restarts every 17 to 31 s, the large release is late in 2, against 29 before. A new process still cannot replace what the last one sent at the max fee.

**Test.** Three histories must be on time. One with a restart every 29 s is expected to fail.
