Status: fixed
Test: scripts/forge test --match-test testTheLargestTransferPasses

# Under a very low daily cap, remittances kept the largest transfer waiting

**How it showed.** Under a daily cap of 277,778, the least that the contracts accepted, one remittance a day kept a transfer of 250,000
waiting for all five days of the test. It was what was left of [contracts-3](bug-contracts-3.md).

**Cause.** Lanes 1 and 2 may spend only while all of the day's spending stays within nine tenths of the cap. The contracts accepted a cap whose nine tenths
held the largest transfer and nothing else. Under it, lane 0 could not use its tenth (M13) on a day on which the largest transfer went (M12).

**Fix.** The contracts, and so `deploy`, and `trestle admin caps` refuse a daily cap under 312,500. Under any cap that they accept, the largest transfer goes after remittances have used a whole tenth, and leaves them another.

**Test.** The original cap is refused, and the original traffic passes under the least that is accepted, at both ends. A fuzz test asks the same of every accepted cap after a tenth of remittances.
Both fail with the old bound. `TestTheLargestTransferGoesThroughUnderTheLeastDailyCap` in `lab/sim` has the real coordinators.

**Cost.** The least daily cap is an eighth higher. A new deployment is needed.

**What it does not change.** Under any cap, a transfer over 1,000 waits while the day's other transfers leave it no room within nine tenths, and a deposit is then refunded. That is a spent cap, which `allowance`, quotes and
statuses show. To let the transfer through, the inbox would have to give it the remittances' tenth, or refuse smaller transfers that fit until enough had aged out, which takes up to a day.

**Tried against it.** The first fix let a lane that had been idle for 25 hours take one transfer from the last tenth. A second reading undid it: it broke M13 under every cap, under the least cap it left remittances almost nothing for a day,
and it had turned `testADepositThatNeverFitsIsRefunded` into another case, which is restored.
