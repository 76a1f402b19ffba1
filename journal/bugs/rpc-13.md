Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestALiarDoesNotChooseTheTipWhileAGoodNodeIsSlow$'

# Beside a slow node, a liar chose the tip, the estimate or the nonce

**How it showed.** In a second reading of [rpc-5](rpc-5.md). If one good node answered over 1 s after the other two nodes, the higher of their numbers was used.
A liar could raise the tip to `max_fee_gwei`, or hold a payment up with a false nonce or estimate.

**Cause.** Two answers of three counted as enough for a median, even if they differed.

**Fix.** While they differ, the rest are awaited for 4 s, the time after which a node counts as down anyway.

**Test.** Without the fix, the tip was the liar's.

**Cost.** If one node hangs and the other two differ, each such read takes 4 s and not 1 s, in a pause too. Equal answers wait for nothing.

**Tried against it.** A liar that is low, and a third node that hangs. By reading: a liar beside a node that is down is two faults of three, and still chooses, within `max_fee_gwei`.
So does one that answers an admin's command 2 s before both others, which a pause must take for hung.
A further reading of `gather`, for the order of its two timers, reverts and five nodes, ran nothing new and found nothing.
