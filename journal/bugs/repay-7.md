Status: fixed
Test: go test ./internal/tools/payroll -run TestDittoMarks

# Ditto marks still hid a row whose address had a no-break space

**How it showed.** An independent test of the fixes to payrolls. One row of two was read.

**Cause.** The check knew only the spaces of ASCII.

**Fix.** It allows anything but letters and digits around the address.

**Test.** It fails with the fix undone. The test has the case. The original passes on the real programs.

**Cost.** None.
