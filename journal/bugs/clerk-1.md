Status: fixed
Test: go test ./internal/tools/payroll -run Final

# After a deep reorg, a payroll paid twice from a copied folder, a copied file or a restored row

**Found by** an independent test of the clients. The bridge had been repaired, and a row of 900 paid 1,800.

**Cause.** That a row had left was inferred from its last result and from the file's time. A copy changes the time, a later run replaces the result, and the archive had the row only as `pending`.

**Fix.** Runs record when a row was first sent or seen on the ledger and that it was final, in the columns `left` and `final` and in the archive. No run erases that from the results: a row that leaves the file keeps a line `earlier_payment`. A missing row is `unknown` if it was once final, or left before a repair. `final` has a block's hash, so another network's results do not count. Older results count as dated before every repair.

**Test.** It fails without the fix.

**Cost.** Results grow by two cells a row, and by a line for each paid row that the file loses. A run writes a second file to the archive, which is kept for 90 days. With a key, both files are written before rows are sent, about 20 times at most. After a repair, rows that a killed run was about to send are `unknown`, as are rows that were sent and then cancelled.
