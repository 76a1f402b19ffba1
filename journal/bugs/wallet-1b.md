Status: open
Test: go test ./internal/tools/payroll -run TestARowThatWaitsInAnotherMachinesGatewayIsPaidOnce

# Two payers can pay a row that waits on another machine

**Found by** reading the fix of [wallet-1](wallet-1.md). It has not been shown on the real programs.

**How it shows.** A row waits in one account's gateway or mempool. Another account runs the file on a machine that has no record of that, and both pay it.

**Cause.** References are per payer, and no ledger shows a row that waits.

**Fixed parts.** Each has a test in `elsewhere_test.go` that fails without it.

- A run looked for other payers only as it began, so two runs paid a whole file twice. It now looks before each offer, and stops.
- A run that stops so cancels its rows in its gateway, if its API key may.
- A stopped run kept its leave to take a row over, though a gateway could have taken the row back. The column `taken_from` now records leave that rests on the user's word or on a mere failure, and that does not count against a gateway. Leave that rests on a cancellation stands, because no copy of the file gets past one.

**Why no payer can fix the rest.** Take a file without a column `payer`, and two runs of it by B on a new machine. Before the first, nobody has run the file. Before the second, A has offered its row from another machine and been killed, and the row is in a queue or a mempool that B's nodes do not show.
B sees the same file, folder, archive and blocks in both. It must pay in the first, or no ordinary payroll could be paid, and must not in the second. A's run is dead, and its signed transaction is valid whatever B has done.
It is the same if B knows of A, but A has the row by a run that B has no record of, and B's user says that A has stopped.

**Not tried.** A gateway could be told that a payment is a payroll's row, and search all senders' transfers for it before each batch. That would narrow the time for a queued row to that of a mempool, and needs a new field in its API.
The contracts could let a payroll claim a row's reference, recipient and amount across all payers. That would close the gap, since the command already refuses a row that any other account has paid. It changes the contracts, and adds gas to every row.

**Cost.** While it has pending rows, a run reads the last few blocks' transfers in each round. A stranger who makes a row's very payment stops the run. A stopped run that took a failed row from a gateway, and has not sent it, needs the file run through that gateway once more. Results have one more column.

**Until then.** Give a payroll a column `payer`, or keep its latest results with it.
