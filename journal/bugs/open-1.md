Status: fixed
Test: go test ./internal/tools/payroll -run 'TestAFileThatNamesNoPayer|TestARowThatWaitsInAnotherMachinesMempool|TestARowPassesToAnotherPayer'

# Two accounts that ran one payroll both paid it

**Found by** an audit of [wallet-1b](wallet-1b.md), [bursar-4](bursar-4.md) and [bursar-5](bursar-5.md). On the real programs, a row of 900 got 1,800, and both runs exited with 0.

**Cause.** References are per payer, and a file did not have to name one. Searches of the ledgers cannot see a mempool or another gateway's queue, and `--earlier-payer-stopped` took the user's word for those.

**Fix.** A file names its payer and direction, and any other run is refused. A row passes to another payer only once the ledger shows the first one's cancellation as final. See [one-payer.md](../one-payer.md).

**Test.** They fail without the check of the column, and without that of the cancellation. In the original case the file without a payer is refused twice, and the one with a payer pays 900.

**Cost.** Every payroll needs a column. A change of payer needs the first one's key. A copy in which somebody has changed the column is paid again: [open-1b](open-1b.md).
