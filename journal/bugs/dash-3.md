Status: fixed
Test: go test -C lab ./sim/fillersim -run 'TestAStallInOneLaneStopsTheOthers|TestItStopsWhileTheFinalityTagStandsStill'

# A filler went on filling while the route was stalled

**Found by** two independent testers of 0.4.0.

**How it showed.** With too few signers, it refused small deposits, said that the route was stalled, and filled one of 4,900. And three hours after the home ledger's finality tag had stopped, it was ready and filled 897.30, which it lost.

**Cause.** It judged a stall for each lane alone, showed only lane 0's, and timed only deposits that were final.

**Fix.** A stall in any lane that it serves stops the route. So does a tag that is an hour behind the head, at which the API too reports a delay. Any other stop of one lane is shown with the lane's number.

**Cost.** One request for each block of a home ledger that has a tag. A large deposit that waits longer than `max_stall` for the burst cap now stops the small fills too.
