Status: fixed
Test: go test ./internal/tools/payroll -run 'TestARowThatWasPaidByHand|TestARowWhosePaymentByHand'

# A row that was paid by hand was paid again by a copy of the file

**Found by** the review of 0.4.0, on the real programs. A row of 900 was paid early with `trestle deposit --ref`. Another key then ran a copy, and the recipient had 1,800.

**Cause.** Only a payment that is sent as a row is in `Rows`.

**Fix.** The search of [a-row-is-its-reference](../a-row-is-its-reference.md) finds any transfer under the row's text, and the row is `paid_by_other`. No contract guards such a row, so if a reorg drops that
payment during the run, the row is set aside and not sent. What no block shows yet is [known-101b](known-101b.md).
