Status: fixed
Test: go test ./internal/tools/payroll -run 'TestARowThatWaitsInAnotherMachinesMempool|TestARowPassesToAnotherPayer'

# A payout row held up instant payments for 10 s while Ashgrove's logs were slow

**Found by** an independent test of the gateway's part of [wallet-1b](wallet-1b.md), which caused it.

**Cause.** That of [assessor-2](assessor-2.md). Burns and instant payments are planned in turn.

**Fix.** The same. No plan waits for the search.

**Test.** It is that bug's. In the original case, instant payments now take 2 s throughout.

**Cost.** No more.

**Since then.** [A file now names its payer](open-1.md), and a row passes to another only after a final cancellation. The gateway's search is deleted, so no row waits for one.
