Status: fixed
Test: go test ./internal/tools/payroll -run 'TestACopyOfAFileThatWasHandedOver|TestTheHintNames|TestAFileMayNameSeveral'

# A payroll that was handed over by the manual paid the first payer's rows again on another machine

**Found by** an independent test of [open-1](open-1.md), by reading.

**Cause.** The new payer was in the file, but the first was only in the flag `--earlier-payer`. A copy that was run without the flag and without results looked up the new payer's references alone.
The manual promised that copies pay each row once, and 47ddc915's search had covered this.

**Fix.** The file names its earlier payers too, in a column `earlier_payer`, and the flag is deleted. A machine that knows of an earlier payer refuses a file that lacks it.

**Also.** For a file without a payer, the hint named the account of the results' last row. After a takeover under 47ddc915 that could be the first payer, who would have paid the second's rows again elsewhere. It now names both in their roles.

**Test.** They fail without the column, and with the old hint.

**Cost.** A script that passes the flag must put the address in the file.
