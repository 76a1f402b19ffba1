Status: fixed
Test: go test ./internal/services/coordinator -run TestADepositThatWillBeRefundedNeedsNoAllowance

# A deposit to a blacklisted account holds up its lane for an allowance that it does not need

**Found by** an independent test of the contracts and the quorum. With an issuer's allowance of 200,000, a deposit of 250,000 to a blacklisted account was not refunded, and one of 30,000 waited behind it.

**Cause.** The forecast folded the allowance into the daily room, and exempted only expired deposits.

**Fix.** The allowance is a room of its own, which a refused deposit does not take. While it is too small for a lane's next 256 deposits, the coordinator asks at each head which of their recipients are refused.

**Cost.** Two calls a block and lane, only while the allowance is short.
