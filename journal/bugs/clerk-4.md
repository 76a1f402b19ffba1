Status: fixed
Test: go test ./cmd/trestle -run TestATableIsNotTakenForAListOfReferences

# `cancel --refs-from` took the lines of a payroll with `|` and a title for references

**Found by** an independent test of the clients. The command exited 0, and the row was then paid.

**Cause.** Only the first line was taken for a header.

**Fix.** A line that names both `reference` and `recipient` is a header wherever it is.

**Test.** It fails without the fix.

**Cost.** A true reference of that shape must be given with `--ref`.
