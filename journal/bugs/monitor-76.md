Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestARefillDoesNotAnswerAChangeOfTheSupplyThatAReorgAdds$'

# A resume that accepted the Vault's loss also answered a change of the supply

**How it showed.** In a second reading of [monitor-35](monitor-35.md). The Vault is 100,000 short, and is resumed with `--force`. A reorg then puts an unexplained mint of 1 ahead of the Minter's named pause. The Vault ran on.

**Cause.** That fix: any loss was answered while the total was within the named shortfall, which is rounded up. The test passes on the code before it.

**Fix.** The Vault's resume names the Minter's slack too ([monitor-63](monitor-63.md)), and its shortfall answers a change of the supply only in that state.

**Test.** It failed without the fix.

**Cost.** By reading, a reorg that moves the pause for an accepted change of the supply, unseen, undoes the resume if it also changes the Minter's cursors.

**Tried against it.** The stories of [monitor-64](monitor-64.md), by its author. A second reading saw the test fail without the fix, and found that a stall delays the pause for a covered change (monitor-63).
