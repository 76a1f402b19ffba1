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

A third reading tried two ways on go-ethereum's EVM alone, on a busy machine, and neither is enough:
- **Cancelling at the deadline.** `Cancel` after 500 ms stopped the loop on `MODEXP` at once. But one call of `BLAKE2F` with
  193,000,000 rounds ran for 4.3 s regardless. The sender of a cancelled transaction pays nothing, so it could send one for every
  block, and an honest batch on a busy machine would be dropped after it had been accepted.
- **Limiting `MODEXP`.** Ten loops were timed with 20,000,000 gas. Scaled to 200,000,000, `MODEXP` takes 7.3 s of CPU, `BLAKE2F` 3.3 s,
  `ECRECOVER` 2.3 s, `TSTORE` 1.9 s, and four other curve operations about 1.5 s each. A follower waits for that twice, so with no
  `MODEXP` at all the gap is still over 6 s. Limiting the rest would change the EVM that the lab is there to imitate.

Executing it beside the leader's blocks was not built. It must run again on the state of the block that takes it, and on every follower.
