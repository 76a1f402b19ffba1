Status: fixed
Test: go test ./internal/tools/payroll -run TestACopyWhosePayerWasChanged; go test ./internal/tools/payroll -run TestAFileWithoutAnyRecordNeeds

# A copy of a payroll that names another payer is paid again on a machine with no record of the first

**What it takes.** Somebody changes the column `payer` of a file that has been run and names no `earlier_payer`, or gives a file that 47ddc915 began the wrong account. The new run has neither the file's results nor that machine's archive.
A gateway's old `paid_elsewhere` stops such a run only until the retention has passed, since a pruned payment has no reason.

**Why it is a bug.** It pays twice, and 47ddc915's search caught the case in which the first payment was in a recent block.

**Attempt.** The part that needed no mistake in the file is closed: see [open-1c](open-1c.md). The same account's other direction is found by its references.
The rest cannot be closed on today's ends. The copy is the same bytes as another company's own payroll with equal rows, the ends keep references by payer, and no node shows another's queue ([wallet-1b](wallet-1b.md)).
Ends that record a row across all payers close it.

**Second reading.** The test shows the bug. The attempt is an argument, and nothing was built. It is sound that no reader can close this. It does not show that 47ddc915's search, which caught a part, had to go: that part was given up for a simpler design. One more part could be closed, and is: [open-1d](open-1d.md).

**Fixed in part.** The new ends record each row across all payers, and a gateway sends a payroll's rows as such. On the ends of 47ddc915 and 530cbd75, a file must still name its payer rightly.

**Fixed since,** as the review of 0.4.0 proposed. The search of [a-row-is-its-reference](../a-row-is-its-reference.md) finds the first account's payments on those ends too, and after a move. Where it cannot reach, and the ends record no rows,
a file that its payer has not begun is refused until `--new-since` says that it is new. The test was an expected failure. What is left is [known-101b](known-101b.md).
