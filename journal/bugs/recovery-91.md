Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestDebtsAreCorrectedAcrossMoves$'

# The shortfall was wrong if a Vault was retired with a wrong debt

**How it showed.** A Vault handed over with a forged debt of 10, as three stolen keys can have it do once it is closed. The old deployment's file gave no shortfall, and the new one's gave 10.
While the dollars moved in pieces, neither gave one. After a wrong void and a theft, the old file asked for 30 where 20 was missing, and what is paid in cannot be taken out again. The verdict was "unsound" in each case.

**Cause.** The shortfall left out what a repair would void, and counted what it would restore. But a retired Vault takes no repair, and its successor owes its debts as they stand.

**Fix.** A retired Vault's debts count as they stand. The audit still lists each wrong one as a `bad_debt`.

**Test.** Those three cases, with both files. Each failed without the fix.

**Cost.** None. As before, no plan puts such a debt right, and once the move is over only the old file's audit shows it. That is why the commands refuse such a move ([recovery-32](recovery-32.md)).

**Tried against it.** By its author only: `TestRandomTheftsHalfWayThroughAMove` with 300 seeds, and the histories with several creditors in [recovery-83](recovery-83.md).

A second reading saw the test fail without the fix. It played 200 histories in which a Vault is retired after true debts to two creditors, a wrong void, forged debts and thefts, with the Minter moved or not.
In three of four the dollars moved in pieces, with parts of the shortfall paid in between. The successor then paid an inherited debt, or parked a forgery of its own and was repaired by its plan.
After each step from the handover on, both files gave the shortfall that the test had counted itself, and every plan ran. Without the fix, 130 histories gave another. It found nothing. Reorgs, `--full` and a second move were not played.

**Since then.** A move now keeps the Escrow and its lines of debts, so no debt is inherited and no predecessor is reconciled. The code above is gone, and the test named at the top checks the outcome ([debts by position](../debts-by-position.md)).
