Status: fixed
Test: go test ./internal/tools/payroll -run 'TestARowThatWaitsInAnotherMachinesMempool|TestARowPassesToAnotherPayer'

# On a busy bridge with distant nodes, a row that had waited was never sent, and held up other payments

**Found by** an independent test of the gateway's part of [wallet-1b](wallet-1b.md), which caused it. With 66,000 transfers each way and nodes 150 ms away, each try also stopped the treasury's deposits for over 10 s.

**Cause.** The search for other payers ran inside a plan, and had 10 s.

**Fix.** It runs beside the plans, for as long as it takes, while the row is `queued` with `ledger_busy`. One that took over 15 s is followed by another for that time. Its finding stands for 30 s.

**Test.** It fails without the fix, and the original case now passes.

**Cost.** A row that needs a search goes in a later batch. It is judged every 2 s meanwhile, so with nodes 250 ms away other deposits were sealed after 2 to 6.5 s, in place of 2.
A payment by another account between the search's last look and the batch is missed.

**Since then.** [A file now names its payer](open-1.md), and a row passes to another only after a final cancellation. The gateway's search is deleted, so no row waits for one.
