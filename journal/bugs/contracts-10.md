Status: open
Test: scripts/forge test --match-test testExpectedFailureTheLargestTransferPasses

# Under a low daily cap, smaller transfers can keep the largest transfer waiting

**How it shows.** Under a daily cap of 312,500, remittances of 32,000 a day keep a transfer of 250,000 waiting for all five days of the test, although 280,500 of the cap is unspent.
Under any cap it happens while the other transfers stay within 250,000 of nine tenths. A deposit is then refunded, and a burn waits.

**How it first showed.** Under a daily cap of 277,778, the least that the contracts accepted, one remittance a day kept a transfer of 250,000
waiting for all five days of the test. It was what was left of [contracts-3](contracts-3.md).

**Cause.** Lanes 1 and 2 may spend only while all of the day's spending stays within nine tenths of the cap. The contracts accepted a cap whose nine tenths
held the largest transfer and nothing else. Under it, lane 0 could not use its tenth (M13) on a day on which the largest transfer went (M12).

**What narrowed it.** The contracts, and so `deploy`, and `trestle admin caps` refuse a daily cap under 312,500. Under any cap that they accept, the largest transfer goes after remittances have used a whole tenth, and leaves them another.

**Test.** The original cap is refused, and the original traffic passes under the least that is accepted, at both ends. A fuzz test asks the same of every accepted cap after a tenth of remittances.
Both fail with the old bound. `TestTheLargestTransferGoesThroughUnderTheLeastDailyCap` in `lab/sim` has the real coordinators.

**Cost.** The least daily cap is an eighth higher. A new deployment is needed.

**Why it is open: the promises contradict each other.** Let the cap be C, the day's spending S, and the transfer x. Take any S above 0.9 C - x and at most C - x. Every cap has such an S, so no floor helps.
The cap has room, so M12 wants the transfer delivered. It would leave lane 0 less than a tenth, so M13 forbids that. Steady remittances keep S there for ever, unless the inbox refuses some.
It would have to refuse them with the last tenth unspent, against M13 and P5, for up to 25 hours, and for anybody who sends 250,000. Paying in parts does not help once S is 0.9 C, which still leaves room under a cap of 2,500,000.

So one promise must yield. M13 is kept, because the other choices let a few large transfers stop all the remittances. The largest transfer goes whenever nine tenths of the cap have room for it.

**Until then.** Keep nine tenths of the daily cap 250,000 above a day's traffic. `allowance`, quotes and statuses show the lane's room.

**Tried against it.** The first fix let a lane that had been idle for 25 hours take one transfer from the last tenth. A second reading undid it: it broke M13 under every cap, under the least cap it left remittances almost nothing for a day,
and it had turned `testADepositThatNeverFitsIsRefunded` into another case, which is restored.
A further reading ran the case above, and reopened the bug. `deploy` needs a daily cap of twice the burst cap, so only the admin can set one under 555,556.

A third rule was built: lane 0's spending counted against its own tenth first, so that lanes 1 and 2 had nine tenths to themselves, within the whole cap. The largest transfer then went through in this entry's test.
But a backlog of larger transfers took all the room as it aged out, and left lane 0 a tenth a day. With remittances at two fifths of the cap, 608 of 1,200 were delivered in 75 hours, against all of them now.
It was not kept. No test of the caps had noticed that, and `testABacklogOfLargerTransfersHoldsUpNoSteadyRemittances` now does, at both ends.
