Status: fixed
Test: go test ./internal/tools/payroll -run 'TestAFastPayroll|TestALaterRunSendsADroppedLotAsItWas|TestRowsOfADroppedLot'

# One run of a fast payroll paid recipients twice after a shallow reorg

**Found by** an independent tester. Under Amsterdam's rules a run halved its batches, fillers paid all 490 rows, and a reorg of two blocks dropped some batches. The run paid 144 recipients again, and exited 0.

**Cause.** A filler is repaid only by the very lot that it paid. The run kept no record of its lots, and cut the rows that were pending again at other places.

**Fix.** A run writes each lot to the archive before it sends it, and sends a dropped one again as it was. If it cannot, because a row is edited, cancelled or paid, or the key, the speed or the channel is another,
it asks the destination first. Rows that a filler has paid stay `pending` with that fill's transaction, and the others go on.

**Cost.** One synced file for up to 96 rows, which is deleted once they are final. A lot that goes again has a transaction of its own. Rows whose lot cannot go again wait 15 s and the destination's finality.

[The design](../fills-of-dropped-deposits.md) has the options and the costs.
