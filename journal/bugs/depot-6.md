Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestNoLimitRefusesALostOrder

# After a recovery, a daily limit refused an order that had been paid

**Found by** an independent test of the operator's tools. Its repeat got 403.

**Cause.** That of [yard-12b](yard-12b.md).

**Fix.** An order that has a note passes every limit, as the treasury's payments do.

**Test.** It fails without the notes. The original case now passes.

**Cost.** None of its own.
