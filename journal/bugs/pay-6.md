Status: fixed
Test: go test ./internal/tools/payroll -run TestACellThatMayBeTheRest

# `2,500.00` before an optional column paid 2 dollars

**How it showed.** An independent test of the clients. Rows left out their notes, and the split amount made them as wide as the header. The exit code was 0.

**Cause.** The check ran only in a file with a short row.

**Fix.** A full row is doubted too, unless the header or the other rows show that the next cell belongs in its column. See also [repay-2](repay-2.md) and [repay-6](repay-6.md).

**Test.** It fails with the fix undone. The original case passes on the real programs. 123 saved forms of two ordinary files gave the same results as before.

**Cost.** An amount of `90` before a true `180.50` may have to be written `90.00`. [pay-6b](pay-6b.md) has the rest.
