Status: fixed
Test: go test ./internal/tools/payroll -run 'TestARowThatWaitsInAnotherMachinesMempool|TestARowPassesToAnotherPayer'

# A run that stopped for another payer called that payer's row `failed`

**Found by** an independent test of the clients' fixes. The results advised a new reference, and the row was then paid again. It came from the fix of [wallet-1b](wallet-1b.md).

**Cause.** A withdrawn row was treated as one that the user had cancelled, and only the screen named the other payer.

**Fix.** Such rows stay `pending`. A line `other_payer` makes the next run need `--earlier-payer`, whatever its references are.

**Test.** It fails without the fix.

**Cost.** Results have one more kind of line.

**Since then.** [A file now names its payer](open-1.md), and a row passes to another only after a final cancellation. No run stops for another payer any more. A stored line `other_payer` is still obeyed.
