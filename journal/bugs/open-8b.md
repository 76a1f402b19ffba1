Status: limit
Test: go test ./internal/tools/payroll -run TestARowUnderAnotherReferenceIsPaidOnlyByChoice

# A changed reference is a new payment where nothing records the old one

**What it takes.** A file with another name in which every reference is clearly new, or a changed reference on a machine without the earlier results. Or a program that calls the contracts itself has paid an unclean spelling that the file does not have.

**Why it stays.** The first is the same bytes as next month's payroll. To refuse it would have users pass `--new-payments` every month, and so disarm the checks that do tell. In the others, the ledger has only the hash of a text that the run does not know.
