Status: limit
Test: go test ./internal/services/monitor -count 1 -run '^(TestAnEmptyDiskAfterALostFastBranchPausesOnlyUnderAnUntrueMinBlockTime)$'

# With an empty disk, the monitor pauses after a lost branch that was faster than `min_block_time`

**Found by** an independent test of the coordinator, the monitor and the ledgers.

**How it showed.** As [deliver-3](deliver-3.md), but the monitor loses its disk. It still shows on the real programs.

**Cause.** The fast blocks are orphaned, so nothing tells the monitor that its `min_block_time` is untrue.

**Fix.** None that keeps the pause for early mints. What remains of both ledgers is what three keys leave by minting that deposit on four confirmations, and `TestDepositsMintedALittleEarlyInTheMonitorsAbsenceArePaused`
requires a pause for that. A monitor that was down during both reorgs is in the same position. A true `min_block_time` chooses the other side.

A fourth signer's signature would tell the two apart only where four signers are up and at most three keys are stolen, as in [tips-5](tips-5.md). Nor can the monitor ask for the orphaned blocks:
JSON-RPC finds those only by hash, and no delivery or checkpoint holds one.

**Test.** It pauses under an untrue `min_block_time`, as SECURITY.md says, and not under a true one.

**Cost.** None.

A second reader checked that argument, and found no hole in it.
