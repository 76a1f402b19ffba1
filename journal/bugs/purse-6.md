Status: fixed
Test: go test ./internal/tools/payroll -run RepairedReorg

# After a repaired deep reorg, a payroll paid a `paid` row again, or never ended

**Found by** an independent test of the clients. The reorg removed a deposit that had been minted. With a key the row was paid twice, and through a gateway it stayed `pending`.

**Cause.** An unused reference was always taken for a new row, whatever the results or the gateway said of it.

**Fix.** Such a row is `unknown`, and is not sent. That applies if the gateway's payment has ended, or by the record that [clerk-1](clerk-1.md) describes.

**Test.** It fails without the fix.

**Cost.** Results of the same rows and payer from another deployment make those rows `unknown` if they are older than a repair of this one.
