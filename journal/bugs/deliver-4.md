Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestAnEarlyReleaseWhileANodeIsLostIsReported|TestAHiddenLossIsFoundWhileTheOtherLedgersNodeIsDown)$'

# An early release got no pause and no alert if a node was down

**Found by** an independent test of the coordinator, the monitor and the ledgers.

**How it showed.** 200,000 was released on 2 of 12 confirmations while one of the monitor's nodes was down for 25 s. Only `blind` fired.

**Cause.** The review kept quiet about every cursor that had been read, whether or not it had been judged in time. Also, one node's outage stopped the reading of the other ledger's tag and token logs.

**Fix.** The monitor records when it saw each delivery, and whether its entries were final then. The review pauses if that time proves the delivery early, and dates one that the monitor did not see appear by its block.
Each ledger's past is read whenever its own node answers.

**Test.** Both fail on 530cbd75, the first with either node down or stuck. The case that first showed it fails on 530cbd75's programs, and passes now.

**Cost.** That pause comes only once the delivery is final, and a restart before then leaves `suspicious`. A ledger whose heads come over 10 s after their timestamps can now raise `suspicious` for honest releases.
