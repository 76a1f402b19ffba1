Status: fixed
Test: go test ./internal/tools/payroll -run AddsNothingToTheArchive

# Each run of a paid file added a copy of it to the archive

**Found by** an independent reading of the clients. Every run reads the whole archive, so a scheduled one grew slower for 90 days.

**Cause.** Seeing a row final was news to each run.

**Fix.** It is not news if the archive has it.

**Test.** It fails without the fix.

**Cost.** None.
