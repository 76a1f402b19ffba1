Status: open
Test: scripts/forge test --match-test testExpectedFailureTheLargestTransferPassesOneRemittanceADay

# Under a very low daily cap, remittances keep the largest transfer waiting

**How it showed.** Under a daily cap of 277,778, the least that the contracts accept, one remittance a day kept a transfer of 250,000
waiting for all five days of the test. It is what is left of [contracts-3](bug-contracts-3.md), which is fixed for the burst cap.

**Cause.** Lanes 1 and 2 may spend only while all of the day's spending, lane 0's included, stays within nine tenths of the cap.

**Fix.** None. Counting lane 0's spending against its own tenth first would let large transfers take the room that remittances are
promised, and the inbox cannot hold remittances back for a transfer that nobody has shown it. The admin can raise the cap through the timelock.

**Test.** It expects lane 2 not to move.

**Cost.** None.

**Tried against it.** Nothing beyond the options above.
