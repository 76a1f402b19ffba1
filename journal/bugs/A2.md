Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestPauseGetsThroughADifficultNode)$'

# Stock geth refused every pause after the first bid

**How it showed.** The first bid was lost, each later one was over geth's cap of 1 ETH, and the Vault was never paused.

**Cause.** The bid opened at 0.8 ETH and only rose.

**Fix.** The sender learns the node's cap from its refusal and bids the most that it allows. Any other refusal is answered with a
quarter of the tip, and the pause is sent again every second.

**Test.** It fails when the cap is not learned, and when a refusal ends the attempt. `TestAThiefIsPausedOnStockGeth`, in
lab/e2e/anvil, loses the first pause on real geth: the Vault was paused after 24.0 s and the Minter after 13.8 s.

**Cost.** None.

**Tried against it.** Caps that are not stated or are below the opening bid, a rival who pays nearly the cap, and nodes whose
estimates are wrong.
A second reading ran the tests and read the fix, and found nothing.
