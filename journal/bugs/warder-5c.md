Status: open
Test: go test ./internal/services/gateway/store -run TestAnOlderVersionOfADaysSpendingIsNoticed

# A disk that drops a synced write can make the gateway forget some spending, or show an older reason

This is what [warder-5b](warder-5b.md) and [warder-5d](warder-5d.md) leave. No payment is made twice. The test puts a day's spending back by one write, and an API key then passes its limit. The rest is by reading:

- A payment can show an older reason, or older blocks, within one status.
- A repeated request can be answered `queued` for a payment that has moved on, since only look-ups ask the index.
- If the writes of a page and of its batch are both dropped, the payment shows its earlier status until the next leader follows it.
- The other rows that change in place were not examined: debts and stored balances.

**A design for the spending,** which was not built, since it changes the commit that acknowledges: each arrival counts the rows of spending that it raised, and the state sums those counts. A background check compares that with the sum of the day's versions.
The reasons need a count of versions in the index. A file system that keeps a tree of checksums, such as ZFS, returns no older version.
