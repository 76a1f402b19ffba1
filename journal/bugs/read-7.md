Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestASourceThatLagsRaisesNoAlarm|TestAForgeryBeyondTheOutboxNeedsARepairOnceLagIsRuledOut)$'

# A node 25 s behind made the API ask for a repair, and `statement --check` find a mismatch

**Found by** an independent test of the API and its readers.

**How it showed.** An honest deposit was `held`, the health's reason was `repair`, and a statement lacked a mint.

**Cause.** Brindle's blocks are held back for about 8 s, and Ashgrove counts as current for 40 s. In between, every reader took a pair of blocks that did not fit for a forgery.

**Fix.** One function, `mayLag`, says whether the source's next blocks can still mend a lane. They cannot if the ledgers disagree about a confirmed entry, or about any while both ends are paused,
or if the source has a block from 90 s after the delivery was seen. Until then, an answer that depends on those entries is a 503, their events wait, and the health is `stale`.
Other transfers and earlier periods are still answered. The Go client has the first two rules.

**Test.** The first fails without the fix. The second checks that a forgery still shows by each rule. The original case, on the real programs, failed before the fix and passes with it.

**Cost.** A forgery beyond the outbox that nobody pauses shows as `stale` for up to 90 s more before it shows as `repair`.

**Checks that changed.** Tests that expected `held` for lag or a shallow lost branch now expect "cannot tell". The outside judge allows that silence, while the reader's source lags behind a delivery or regrows.
