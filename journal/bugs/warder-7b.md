Status: fixed
Test: go test ./internal/services/gateway/store -run TestHiddenRowsOfStatementsEventsAndDeferralsAreMissed

# On PostgreSQL, a page of zeros hid rows of a statement, or an account's events

These were the remainders of [warder-7](warder-7.md). A statement lacked a hidden row of costs, a hidden batch that was sealed over six hours before its period, and hidden rows from before schema 13.
An account's list of events skipped a hidden row of its index. An acknowledged payment whose row was hidden in its first second was missed until its key was used again.

**Fix.** [An index whose reader can trust an absence](../gateway-index.md) lists the rows of entries and costs, and is now the accounts' index of events. Older rows are listed in the background after an upgrade.
The state counts the long-lived batches. An arrival is written without the lock that the index needs, so it has a second record in another table, which every write compares.

**What cannot be noticed.**

- A row that was hidden before the upgrade had listed it. 47ddc915 gave no row of entries to a batch that needed no sending, and no row of costs to a block without a transaction, and kept no count of either.
  So once the batch is pruned, that database is the same as a sound one in which the row never was. A hidden cost does show as a negative `outside_wei`, unless a top-up in the same period masks it.
- Both records of an arrival, in the second before it is taken in, with no process alive that had them. Nothing later has read that commit yet, so no later write depends on it, and no ledger follows it.
  That is a disk which has lost its last second, and [the manual](../../docs/running-a-gateway.md) says what follows. Its key's spare still stops a repeat.

A second reader found both sound, and added the remark on `outside_wei`.
Another switched off five checks in turn, and saw the test fail each time: those of the books, long-lived batches, events, the index's log and arrivals.
