Status: fixed
Test: go test ./cmd/trestle -run TestATableIsNotTakenForAListOfReferences

# `cancel --refs-from` took a payroll's rows with `|` for references

**Found by** an independent test of the clients. The file had no header. The command exited 0, and the row was then paid.

**Cause.** `|` was left out of the check for an address, to allow a reference such as `payout|0x…|17`. That is also a valid row.

**Fix.** All four separators count.

**Test.** It fails without the fix. It used to allow that reference.

**Cost.** Such a reference must be given with `--ref`.
