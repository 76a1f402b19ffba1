Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestALossInAPausedVaultDuringAnAbsencePausesTheResumedMinter$'

# A loss in a paused Vault during the monitor's absence never paused the Minter

**How it showed.** Both ledgers are paused, and the admin resumes the Minter. While the monitor is down, the dollar's issuer takes 100,000 from the Vault. After a restart or a wipe, the monitor
raised `incident`, and the Minter still ran 8 minutes later. A monitor that was up pauses it at once.

**Cause.** A finding on a paused ledger that is not known to be recent is dated by the pause, so that an empty disk does not undo a resume. That was also done to the findings of the replay and
of the token's logs, which know the very block of the loss.

**Fix.** Those two date a loss by its own block.

**Test.** It failed in both cases without the fix. It also wipes the monitor after the Minter's next resume, which has to hold.

**Cost.** None known. Both read only final blocks, so the pause comes up to 32 blocks after the loss. Since [monitor-34](monitor-34.md), a shortfall does not wait for that.

**Tried against it.** The monitor's tests.

In a second reading, the test still passed with the replay's half of the fix undone, because the token's logs find the same loss. `TestALossInAPausedVaultIsFoundWithoutTheTokensLogs` now fails then.
`TestAnEmptyDiskBringsBackNoneOfSeveralIncidents` has three incidents in a row, each with a forgery, a loss in the paused Vault and a repair of both ledgers. It wipes the monitor between the two resumes
and after them, in both orders. Nothing was paused again.
