Status: fixed
Test: go test ./internal/tools/payroll -run 'TestACellThatMayBeTheRestOfAnAmount|TestAReferenceThatMayBeTheRest'

# `12,50` before a column of notes paid 12, and `2500,5` among references that are words paid 2500

**Found by** a second reading of [open-6b](open-6b.md), whose proof did not cover them: no ordinary file has those bytes.

**Cause.** Any row that ended with an empty cell excused the first, and a column `payer` with one cell filled in makes that usual. A single digit was never taken for cents before a missing reference.

**Fix.** Both exceptions are deleted.

**Test.** Each has a case that fails without the fix. The sample `7,50` under `amount,note` was expected to pay 7, and now has cents.

**Cost.** None of 224 ordinary files is newly refused. The rest is [open-6b](open-6b.md).
