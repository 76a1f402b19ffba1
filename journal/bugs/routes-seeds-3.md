Status: fixed
Test: go test -C lab ./sim -run TestSeedsThatOnceFailed

# More seeds with several routes

Of 3,000 seeds from 2000200000, at 2fc12972, one failed. Then 10,000 were run from 2000300000, at ca331b77. No failure lost money.

## 2000202614: a claim reverted behind the same coordinator's later claim

A coordinator sent a claim with nonce 19, behind a batch with nonce 18. The node took the claim and answered with an error. The ledger then made no block for hours, so the coordinator gave the batch up,
and sent a claim with nonce 18. That one succeeded, and the first reverted with `NothingToClaim`, which cost its gas.

A sender cannot know that a node took what it refused, and the judge already accepts a delivery that reverts because the batch ahead of it was lost. It now accepts a claim's revert in the same way,
only if the same account's claim for the same lane succeeded with the nonce of a transaction that the plan had ahead. The product did not change.

**Second reading: too wide, and narrowed.** The excuse did not ask whether the node had answered with an error, so it also covered a coordinator that forgot a claim which it knew to be pending.
And it took a planned claim with a higher fee for a stranger to the plan. Either miss would have hidden only wasted gas. Now the reverted claim's reply must have been lost, and the claim that succeeded must be another call than the one planned.
The seed passes, and fails if the lost reply is not noted.

## 2000301226: a flood's refunds needed more blocks than P5 has

The broken route's flood became 84 deposits in one lane of the second route, and its Minter refunded 18 of them. That route's coordinator had drawn `max_entries_in_flight = 2`, the least that is allowed,
and delivered two of the lane's payouts in every block of 4 s. So the refunds needed 36 s, and the judge allowed 30.

This is [2000103166](routes-seeds-1.md) in the other direction. On a flooded route, the judge now leaves out a block of the Vault's in which the late lane moved by as many entries as may be in flight. Every other block counts as before.
The default limit is far above this flood. The product did not change.

**Second reading: sound.** A block is left out only if the late lane itself moved by the whole of the coordinator's limit, which is for each lane. So a lane that stalls, or moves by less, is late as before,
and the excused time is bounded by the backlog. Ordinary payouts on a flooded route get the same excuse, rightly, since the same limit binds them. No test shows that a slower Vault is still caught, as one does for the Minter.

## The result

Of the 10,000 seeds from 2000300000 to 2000309999, which simulated 39 years in 3.7 core-hours, 9,999 passed at ca331b77. The other was 2000301226.
At fbf18ebb its 500 seeds, from 2000301000, all passed. Between the two commits, the simulated services did not change, and the judge changed only as this entry says.
