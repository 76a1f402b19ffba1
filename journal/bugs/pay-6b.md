Status: open
Test: go test ./internal/tools/payroll -run TestASplitAmountBeforeAColumnOfThreeDigitsIsRefused

# An unquoted `2,500` pays 2 dollars if the next column holds three digits in other rows

**Found by** an independent reading of the fixes of [pay-6](pay-6.md) and [repay-2](repay-2.md).

**Cause.** The text is ambiguous, and the reader takes it as CSV says.

**Why it is open.** One fix is left to try: refuse such a row until its amount is quoted or has decimals. That would also refuse some ordinary files, as in [repay-6](repay-6.md).
