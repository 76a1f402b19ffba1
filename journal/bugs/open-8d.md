Status: open
Test: go test ./internal/tools/payroll -run TestAReferenceThatIsChangedAfterDays

# A reference that is changed days later is paid again where nothing ties it to the old one

**What it takes.** As in [open-8c](open-8c.md), and the first payment is over five days old, is in no block yet, or has another amount. Through a gateway, 100,000 later transfers of the treasury hide it too.

**Attempt.** open-8c closed the last five days. A longer time would refuse every weekly or monthly payroll with equal wages, whose authors would then pass the flag by habit.
A column `period` that `Rows` records would tell the two apart, and takes a move of the contracts.

**Way out.** Never change a reference, keep the results with the file, and pass `--new-since` with the start of the month.
