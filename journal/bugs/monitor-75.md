Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestATheftThatReplacesThePauseUnseenOrBelowItPausesTheVault$'

# A monitor that never saw the pause which a forced resume names can be late for a forgery below it

**How it shows.** The monitor is down while the Minter is paused and the Vault is resumed with `--force`. A reorg removes that pause, the new branch has a backdated forgery below its height, and Brindle stalls there.
`incident` fires, but the Vault runs until the branch reaches that height. By reading, the same goes for an early delivery, forced or not, and for a monitor whose node never showed the pause.
It was also seen in a monitor that had seen the pause, but restarted before its Ashgrove node, 40 s behind, had borne out the last mint.

**Cause.** The fix of [monitor-64](monitor-64.md) needs to have seen the removed block. Without it, a lagging node shows the same for a forgery that the admin has accepted.

**Why the first contracts allowed no fix.** Two fixes were built, and dropped.

- Pausing in both cases cures this test, but undoes a forced resume after a forgery while a node lags. `TestAFindingFromBeforeItsOwnPauseDoesNotUndoAResume`, `TestAForgeryOnAShorterBranchThatWasSeenPausedDoesNotUndoAResume`
  and `TestRandomTheftsAndResumes` failed.
- Saving the last true cursors, and comparing their hash with the word, cures it too. But one honest mint between the monitor's stop and the pause brought it back, so it helps only on a quiet bridge.

**Narrowed.** `trestle admin resume --force` now compares the other ledger's three cursors with the outbox, which needs no audit, and says in the word if they are true. The monitor already took that bit
to mean that the admin saw no forgery, so it pauses at once. It uses the bit only to pause. `TestAForcedResumeSaysWhetherTheOtherLedgersCursorsAreTrue` in `internal/tools/admin` failed without the change,
and `TestAForgeryBelowAnUnseenPausePausesTheVaultAfterAnEarlierIncident` shows the pause.

**What was left.** The word cannot rule the delivery out, and the monitor sees the same as from a node that lags:

- The command could not read the logs, as in this entry's test, or found a forged cursor that the admin accepts. It says so.
- The delivery is true but early (`TestAnEarlyMintBelowAnUnseenPausePausesTheVault`). The audit does not look for those either.

**Cost of the narrowing.** A forced resume reads a few logs, and waits up to 10 s on each ledger for them. A cosigner who cannot read them gets other calldata. As with an audited resume, it is undone if the monitor's node
lags on an orphaned branch with a forgery.

**Tried against it.** By its author: cursors behind the outbox, level with it and ahead of it, true and forged, and unreadable logs. The monitor's tests and random stories now resume with this word.

A second reading found no fault. Both uses of the bit can only add a pause. With the tests' old helper, which set no bit under a shortfall, only the narrowing's own test fails.
With a node that never answers a query for logs, `resume --force` resumed both ledgers after 10 s. By reading, the contract only stores the word, so cosigners who get different ones can sign either, and a stranger who slows the logs blocks nothing.

**Fix.** [Only a cure answers a finding](../judging-the-present.md). The Vault's resume names Brindle's cures, and a forgery or an early mint under as many pauses the Vault at once, wherever the Minter's pause was.
Both expected failures pass with the same events.
