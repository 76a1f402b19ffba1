Status: fixed
Test: go test ./internal/tools/payroll -run 'TestARowThatWaitsInAnotherMachinesMempool|TestARowPassesToAnotherPayer'

# A row that waited in a frozen gateway's socket was paid after another account had paid it

**Found by** an independent test of the gateway's part of [wallet-1b](wallet-1b.md). A row of 900 paid 1,800.

**Cause.** The gateway took a row that it had just stored for one that its payroll had just checked.

**Fix.** A payment with a ledger reference is marked if it is stored over 5 s after its `Trestle-Sent`. Such a row is searched for at once, as far back as the search goes. The mark is a spare bit of the stored row.
It rests on the caller's clock, so one that is fast hides a delay of that length.

**Test.** It fails without the fix, and the original case now passes.

**Cost.** The rows of a machine whose clock is over 5 s slow each wait for such a search.

**Since then.** [A file now names its payer](open-1.md), and a row passes to another only after a final cancellation. The gateway's search is deleted, so no row waits for one.
