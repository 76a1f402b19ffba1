Status: open
Test: go test -C lab ./ledger -count 1 -run '^TestSlowestTransactionKeepsNoBlockWaitingForLong$'

# One slow transaction can still hold up a stand-in ledger for seconds

**How it showed.** While fixing [bug-ledgers-4](bug-ledgers-4.md). With 200,000,000 gas, a loop on `MODEXP` takes 9.5 s of CPU on
the leader and then again on each follower. The loop on `TSTORE` takes 2.3 s, and left gaps of 6 to 16 s on an overloaded machine.
The sender pays for the gas, and nothing is lost or wrong.

**Cause.** A transaction cannot be interrupted, the coordinator's largest batch needs 160,000,000 gas, and Prague underprices some
operations.

**Fix.** None yet. A default low enough for 5 s, about 30,000,000, would hold the Minter, which takes one delivery a block, to
about twice peak. A deadline for each transaction would drop honest batches and floods on a busy machine, and let the attacker
stall every block without paying. Neither was built. A scenario can set a lower `max_tx_gas`.

**Test.** It is marked as expected to fail.

**Tried against it.** A second reading ran the test, which failed as expected, and by reading found no other way: a deadline would
lose an accepted transaction, and Osaka's price for `MODEXP` comes with a limit of 16,777,216 gas, which `fork = "osaka"` already
offers.
