Status: fixed
Test: go test ./internal/tools/payroll -run TestARunThatFoundAllPaid

# A retyped reference was paid again if this machine's earlier run had found the file paid

**Found by** an independent test of the clients. A copy in another folder paid 200 twice, and exited with 0.

**Cause.** Such a run archives only `earlier_payment` lines, and those did not count as sharing a reference with the file.

**Fix.** They do. They still make nobody a payer of the file.

**Test.** It fails without the fix, and the original case now passes.

**Cost.** Such rows need `--new-payments`, as the manual says.
