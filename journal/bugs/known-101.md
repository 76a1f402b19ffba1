Status: fixed
Test: go test ./internal/tools/payroll -run 'TestACorrectedAmountIsStillTheRow|TestACorrectedRecipientIsRefused|TestAFileMustNameItsPayerWhere'

# A second key paid a corrected row again

**Found by** the review of 0.4.0, and reproduced by an independent tester. One key paid 900. Another ran the file with 950, exited 0, and the recipient had 1,850.

**Cause.** `Rows` knows a row by its text, recipient and amount together, and the column `payer` was optional.

**Fix.** A run searches for the accounts that have used its references, and the row ends as `conflict`. Where the search cannot reach, the file must name its payer.
[a-row-is-its-reference](../a-row-is-its-reference.md) has the options and the cost. What no block shows yet is [known-101b](known-101b.md).
