Status: fixed
Test: go test ./internal/tools/payroll -run 'TestARowThatWaitsInAnotherMachinesMempool|TestARowPassesToAnotherPayer'

# A row that had waited was never sent through a provider that serves ten blocks of logs at a time

**Found by** an independent test of the gateway's part of [wallet-1b](wallet-1b.md), which caused it.

**Cause.** That of [assessor-2](assessor-2.md). Each try had 10 s, and began from nothing.

**Fix.** The same. The search has no limit of time, only those of each request and of its length.

**Test.** It is that bug's. The original case gives up 47 s after the row is allowed, while the search still runs. With more patience, the row had succeeded within 70 s.

**Cost.** Other rows that need a search wait for the one that is running.

**Since then.** [A file now names its payer](open-1.md), and a row passes to another only after a final cancellation. The gateway's search is deleted, so no row waits for one.
