Status: fixed
Test: scripts/forge test --match-test testTheLargestTransferPasses

# Under a very low daily cap, remittances kept the largest transfer waiting

**How it showed.** Under a daily cap of 277,778, the least that the contracts accept, one remittance a day kept a transfer of 250,000
waiting for all five days of the test. It was what was left of [contracts-3](bug-contracts-3.md).

**Cause.** Lanes 1 and 2 could spend only while all of the day's spending, lane 0's included, stayed within nine tenths of the cap.

**Fix.** A lane that has spent nothing for 25 hours may take up to its largest transfer from all that is left of the daily cap. So a transfer at the front of its lane goes once the whole cap has room for it,
at the latest 25 hours after its lane last moved. Counting lane 0's spending against its own tenth was rejected: at peak it spends far more than that, so large transfers could have taken all the rest.
`allowance` shows the room, and quotes in Go and the SDK count it.

**Test.** The original case at both ends, which failed before, and a fuzz test over caps and other traffic. `TestTheLargestTransferGoesThroughUnderTheLeastDailyCap` in `lab/sim` has the real coordinators.
The invariants forecast the rule, and notice one planted bug in each direction.

**Cost.** The daily tenth is no longer lane 0's alone: it can lose 275,000 in 25 hours, of 200,000,000 by default, and once more after a handover. Under the least cap that is all of it, which is the price of the largest transfer
going at all. The whole cap holds as before. A delivery costs about 2,500 more gas for each lane, and 3,000 more for lane 1 or 2 if it moves. A new deployment is needed.

**What it does not change.** A deposit that has to wait out the 25 hours is refunded first, and a quote says so. Paying a debt does not use this room.

**Tried against it.** The invariants and 3,000 seeds, among them those with the least caps.
