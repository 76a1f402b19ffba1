Status: open
Test: go test ./internal/tools/payroll -run TestARowThatWaitsInAnotherMachinesGatewayIsPaidOnce

# Two payers can pay a row that waits on another machine

**Found by** reading the fix of [wallet-1](wallet-1.md). It has not been shown on the real programs.

**How it shows.** A row waits in one account's gateway or mempool. Another account runs the file on a machine that lacks the first one's latest results, and both pay it.
The first is either unknown there, or has taken the row back into a gateway since the second took it over.

**Cause.** References are per payer, and no ledger shows a row that waits. The second machine sees the same files and transfers whether or not the first has the row.

**Tried.** Doubting a row again whenever its earlier payer is a gateway refuses the second case. But it also refuses a stopped run that rightly took over from a gateway, since that run has replaced
the results which showed the cancellation. `TestAStoppedRunThatTookOverFromAGatewayCarriesOn` shows that. It does nothing for the first case.

**Fixes left to try.** Keep the gateway's cancellations in the new payer's results, and then doubt again. For the first case, refuse a file without a column `payer`, which breaks the payrolls that have none.

**Until then.** Give a payroll a column `payer`, and keep its latest results with it.
