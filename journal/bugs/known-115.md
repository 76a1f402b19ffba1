Status: fixed
Test: go test ./internal/chain/txmgr -count 1 -run '^TestANodeThatAloneGivesPricesGetsASixteenthOfTheMaxFee$'

# One node of three could take a tip to `max_fee_gwei`, if the others refused to give prices

**Found by** the review of 0.4.0, by reading.

**How it showed.** In the test, two nodes give their heads and refuse `eth_maxPriorityFeePerGas` or `eth_feeHistory`. The third named 400 gwei, and the sender tipped that.

**Cause.** [lone-fee](lone-fee.md) bounds a tip only while the head is one node's.

**Fix.** A node also counts as alone if no other answered the last request for the going tip, or for a block's tips. The bound is applied after those answers.

**Cost.** Where only one provider serves those calls, a true crowd above 31 gwei keeps transactions waiting, by default. `trestle doctor` names the providers that lack them.
