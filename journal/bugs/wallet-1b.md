Status: fixed
Test: go test ./internal/tools/payroll -run 'TestARowThatWaitsInAnotherMachinesMempool|TestARowPassesToAnotherPayer'

# Two payers can pay a row that waits on another machine

**Found by** reading the fix of [wallet-1](wallet-1.md). The real programs paid a row of 900 twice, when its gateway stood still while another account ran the file.

**How it shows.** A row waits in one account's gateway or mempool. Another account runs the file on a machine that has no record of that, and both pay it.

**Cause.** References are per payer, and no ledger shows a row that waits.

**Fixed parts.** Each has a test in `elsewhere_test.go` that fails without it.

- A run looked for other payers only as it began, so two runs paid a whole file twice. It now looks before each offer, and stops.
- A run that stops so cancels its rows in its gateway, if its API key may.
- A stopped run kept its leave to take a row over, though a gateway could have taken the row back. The column `taken_from` now records leave that rests on the user's word or on a mere failure, and that does not count against a gateway. Leave that rests on a cancellation stands, because no copy of the file gets past one.

- A row that waited in a gateway was sent whatever had happened meanwhile. The gateway now knows a row by its key, which is a hash of the payment. Before it seals one that has waited 15 s, it searches both ledgers'
  transfers since a minute before the row came. It fails the row as `paid_elsewhere` if another payer has made it, and keeps it queued if it cannot search. The case with the real programs now pays 900.

**What is left.** Both payers send within about 30 s of each other, or one's transaction waits in a mempool or a sealed batch while the other is paid. The gateway's search also ends at each lane's last 65,000 transfers and 100,000 blocks.

**Why no payer can fix the rest.** Take a file without a column `payer`, and two runs of it by B on a new machine. Before the first, nobody has run the file. Before the second, A has offered its row from another machine and been killed, and its transaction is in a mempool that B's nodes do not show.
B sees the same file, folder, archive and blocks in both. It must pay in the first, or no ordinary payroll could be paid, and must not in the second. A's run is dead, and its signed transaction is valid whatever B has done.
It is the same if B knows of A, but A has the row by a run that B has no record of, and B's user says that A has stopped.

**Not tried.** A run could read its nodes' whole mempools. That proves nothing of other nodes' or of a private one, so it would only narrow the gap.
The contracts could let a payroll claim a row's reference, recipient and amount across all payers. That would close the gap, since the command already refuses a row that any other account has paid. It changes the contracts, and adds gas to every row.

**Cost.** While it has pending rows, a run reads the last few blocks' transfers in each round. A stranger who makes a row's very payment stops the run. A stopped run that took a failed row from a gateway, and has not sent it, needs the file run through that gateway once more. Results have one more column.
A gateway's search takes up to 14 headers of each ledger, and their transfers' logs for that time. It runs beside the plans ([assessor-2](assessor-2.md)). Without a row that has waited, there are no more requests.

**Until then.** Give a payroll a column `payer`, or keep its latest results with it.

A second reading finds that the proof holds for what a payer can do. It does not cover the bounds of the gateway's search, beyond which a row is sent without a word that nobody looked.

**Since then.** [A file now names its payer](open-1.md), and a row passes to another only after a final cancellation. That closes the race, and the searches above are deleted. The proof held only for a file without that column. For a copy with a changed column, see [open-1b](open-1b.md).
