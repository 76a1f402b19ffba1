Status: fixed
Test: go test ./internal/services/gateway/store -run TestTheNoteOfAReplacedOrderFollowsIt

# A recovery failed an order that had succeeded

**Found by** an independent test of the notes of [depot-2](depot-2.md). An order lacked funds and was signed again. The first was then paid, and a backup was restored.

**Cause.** The first order's note still said that it was replaced. That note also stood for a cancellation, which nobody had asked for.

**Fix.** An order is noted again whenever it stops being deferred, or its replacement ends unpaid. A note says separately whether the order is replaced and whether it is being cancelled.

**Test.** Four of its five cases fail without the fix. The original case now passes.

**Cost.** One more note, of about 520 gas, each time that an order stops being deferred. The numbers of the fates have changed; no release logs them.
