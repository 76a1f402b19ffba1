Status: open
Test: go test -C lab ./sim -count 1 -run '^TestHoldingBackMakesNoSmallReleaseLateDespiteRestarts$'

# Holding batches back for a large release makes some smaller ones late

**How it shows.** The fix of [coordinator-100](coordinator-100.md) caused it. In nine of its 200 histories, all with far coordinators that restart, the smaller releases' p99 went from 27 s to 30 s, or their longest wait from under 30 s to 30 or 33 s.
Some that were late already are later: from 30 s to 36 s with restarts, from 33 s to 45 s with lost replies, and from 42 s to 72 s with dropped sends. No transfer is wrong.

**Cause.** Releases that are held back miss a block, and the large one may take the whole of the next. From the waits in three histories, a restart costs one more.

**Why it is open.** The old bug was worse, so the fix stays. Without it, the smaller releases' p99 was 30 s or more in 38 of those histories, against 19, and a large one waited that long in 149, against 67.
Both longer holds in coordinator-100 were tried. No fix is shown to be impossible.

**Until then.** Keep `max_fee_gwei` well above the base fee, or the Vault's burst cap well above the largest transfer.

**Since releases are timed.** [Gathering releases](../planning-by-cost.md) at any traffic made this far more frequent, so only heavy traffic is gathered now.
In 48 histories with one coordinator at 500 ms that restarts every 17 to 31 s, the smaller releases' p99 is 30 s or more in 4, and at worst 33 s. Before timing it was so in 2 others, and at worst 30 s.
[The review](../coordinator-review.md) has the attempts. It still needs the least burst cap, a base fee near `max_fee_gwei`, and restarts.

**Test.** One history, with a restart every 29 s, is expected to fail. Four others must be on time.
