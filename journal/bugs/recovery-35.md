Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestDebtsAreCorrectedAcrossMoves$'

# An inherited forgery that had been paid still excused the voiding of a true debt

**How it showed.** In a second reading of [recovery-33](recovery-33.md). A successor inherited a forged debt of 2 and paid it. Later a wrong repair voided 2 of a true debt
to the same creditor. The audit said Sound, and no plan gave it back.

**Cause.** The inherited forgery was taken as it stood at the handover, whatever had been paid since.

**Fix.** The payments before a repair are taken off it, in each Vault of the line. A part goes to that Vault's own forgeries first, so that it is counted once. Each voided sum
is settled when its repair is reached, so that a later restoration cannot be set against one that was rightly voided.

**Test.** Ten histories, six of them with two predecessors. Six failed before. Another failed with the first version of this fix, whose plan would have restored a sum twice.

**Cost.** For a creditor with an inherited forgery and a voided sum, the audit reads that creditor's earlier payments.

**Tried against it.** The tests of internal/tools/audit, internal/tools/repair and internal/tools/admin.
A second reading played 500 random histories of the same steps, with up to three moves, against a model of the true debt, and found no difference.

**Since then.** A move now keeps the Escrow and its lines of debts, so no debt is inherited and no predecessor is reconciled. The code above is gone, and the test named at the top checks the outcome ([debts by position](../debts-by-position.md)).
