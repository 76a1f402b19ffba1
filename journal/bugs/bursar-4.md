Status: fixed
Test: go test ./internal/tools/payroll -run TestAnotherPayerTakesTheNextMonth

# After a gateway had paid a file, no other payer could pay later months under its name

**Found by** an independent test of the clients' fixes.

**Cause.** A gateway whose runs had none of the rows was taken for one of which there is no record.

**Fix.** If the file's own results show its runs, `--earlier-payer-stopped` is enough for rows that those never had.

**Test.** It fails without the fix.

**Cost.** The flag is then believed about a run through that gateway on another machine, as in [wallet-1b](wallet-1b.md).

**Since then.** [A file now names its payer](open-1.md), and a row passes to another only after a final cancellation. The flag is deleted, and a month with new references needs none.
