Status: fixed
Test: go test ./internal/tools/payroll -run TestARowThatAGatewayOnceFoundPaidElsewhere

# A gateway failed a row as `paid_elsewhere` though nobody had paid it

**Found by** an audit of [assessor-6](assessor-6.md), whose fix had only changed the words.

**Cause.** The gateway's search believed a transfer that was not final.

**Fix.** The search is deleted, since [a file names its payer](open-1.md). No payment gets that reason any more.

**What the deletion would have broken.** A run tries a failed row again under its next key, and relied on its own search to stop at the other payer. So a stored `paid_elsewhere` would have been paid a second time.
A run now leaves such a row `pending` until the file names the account in the reason as an `earlier_payer`. Results that have the reason refuse the file, which outlasts the gateway's retention. After that, a machine without them is [open-1b](open-1b.md).

**Test.** It stores the reason as 47ddc915 wrote it, reads it back, and runs the file. Without that rule the row is paid twice.
