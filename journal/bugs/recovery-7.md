Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestAMissingLogChangesNeitherTheVerdictNorThePlan$'

# One missing log changed the audit's verdict and the plan

**How it showed.** Without one old `Resumed`, an honest paused bridge was UNSOUND and the plan voided an honest burn. Without a deposit's
`Transfer` the history had an invented loss. Without the `Transfer` that had emptied a Vault, since refilled, it had none. A second
reading found a fourth: without the `Parked` of a debt that a repair had voided, the plan took that payout for carried out.

**Cause.** Nothing tied those logs to the state.

**Fix.** No `Resumed` log is read any more ([recovery-1](recovery-1.md)). A creditor's `Parked` and `DebtPaid` logs must work the
Vault's record back to where the debt began, or there is no verdict. The verdict and the plan read no log of the token. The full
replay counts a deposit from the bridge's own log, and works the balance and the supply back to the deployment: if that leaves the
bridge short, the history lists the sum.

**Test.** The third and fourth cases failed with their checks taken out. The first two were already right before this change, and
their original forms failed at 7c56a28. The third asks the full replay, since the default audit judges only the present.

**Cost.** The full replay also reads the token's transfers to the Vault, and its progress file has a new field.

**Tried against it.** Each log hidden in turn, in the first and fourth cases. A node that hides both a past loss and the gift that
made up for it still hides that line of history. Only old state could show it, and it changes no verdict and no plan.
A second reading ran that case, and lists it as [recovery-22](recovery-22.md). It only read how a hidden payment in part is caught, by the Vault's count of payments.
