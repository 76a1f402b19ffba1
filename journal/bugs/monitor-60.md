Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestATheftInThePlaceOfThePauseBeforeAStallPausesTheVault|TestACoveredLossInTheLastBlockBeforeAStallPausesTheVault)$'

# A theft in the place of the named pause left the Vault running while Brindle stalled

**How it showed.** In a second reading of [monitor-32](monitor-32.md). The Minter is paused, and the Vault's resume names that pause. A reorg replaces the pause with a backdated block that has a forgery,
and Brindle stalls. The monitor raised `incident`, and the Vault was still running 30 s later. It did so without the fix of monitor-32 too.

**Cause.** A ledger that runs at the named height was taken for an orphaned branch on a lagging node, even if the monitor had already seen the named pause.

**Fix.** The monitor remembers each ledger's last pause. If that is the named one, and the ledger runs at that height or above, the resume answers nothing there.

**Test.** It failed without the fix, with and without a restart.

**Cost.** The monitor's saved state has a new field, `last_pause`. By reading, a resume is also undone if a reorg only moves the named pause, and the monitor sees the ledger run in between.
That happened already if such a block was stamped after the resume.

**Tried against it.** By its author only: the monitor's tests, the simulation's, and 200 seeds of `TestRandomTheftsAndResumes`. The Vault still ran if the theft was below the named height, or the monitor never saw the pause ([monitor-36](monitor-36.md)).

A second reading ran the 900 random cases of [monitor-34](monitor-34.md), some of which drop the named pause on either ledger, and found nothing beyond monitor-36. That bug's fix now pauses for this forgery too, so it is
`TestACoveredLossInTheLastBlockBeforeAStallPausesTheVault` that fails without this one.
