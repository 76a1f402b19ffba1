Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestDebtsAreCorrectedAcrossMoves$'

# A payment in the block of a handover could leave the audit without a verdict

**How it showed.** In one block the old Vault paid a creditor and handed over, and the new one parked a forgery for the same creditor. On honest nodes the audit failed with "block 7 lacks a payment", so no repair could be planned.

**Cause.** The creditor's record names the block of its last payment, which it inherits. The audit looked for that payment in the new Vault's logs.

**Fix.** It looks only for payments that this Vault made.

**Test.** That case. It failed without the fix.

**Cost.** After a move, a call to the predecessor for some creditors with a forged debt.

**Tried against it.** A second reading saw the test fail without the fix, and played the histories with several creditors in [recovery-83](recovery-83.md), which have one transaction a block. It found nothing.

**Since then.** A move now keeps the Escrow and its lines of debts, so no debt is inherited and no predecessor is reconciled. The code above is gone, and the test named at the top checks the outcome ([debts by position](../debts-by-position.md)).
