Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestSeedsThatOnceFailed$/^9300648$'

# A lost batch was sent again although the Minter would refuse it

**How it showed.** At seed 9300648, a cap had stopped one lane of a batch. A rival then moved that lane, the bucket refilled, and the mempool was lost. The coordinator sent the same batch again, which would now leave the lane short. That costs a revert.

**Cause.** The check that a pending batch is still sound left out the Minter's rule for small deliveries.

**Fix.** It applies that rule, and the batch is planned anew if it fails.

**Test.** The seed fails without the fix.

**Cost.** None.

**Tried against it.** 3,000 new seeds.
A second reading saw the seed fail without the fix, and compared the check with the Minter's rule. A batch that it wrongly gave up would only be planned again.
