Status: fixed
Test: go test ./internal/tools/payroll -run 'TestAllPayersRetryARefundedRow|TestTheRetryOfEveryReference'

# After a refund, each payer of a row chose its own new reference

**Found by** the review of 0.4.0, by reading. A refunded deposit leaves its row used, also a stranger's. The results said "give it a new reference", so two accounts with copies could each pay it.
The second review of the contracts had accepted that on the ground of a derived text, which was never built.

**Fix.** The results name one reference, the old one with ` retry` after it. Every payer is told the same, so the retry is one row, and is paid once.

**Not chosen:** going on to that text unasked. Whoever followed 0.4.0's advice has paid the row under a text of its own, and any old copy would pay it again. A hash of the text was also
considered, and cannot be typed into `trestle cancel` or a gateway's `ledger_reference`.

**Cost.** None in gas. A stranger can still use up a row for the price of a refunded deposit, which delays it by one edit.
