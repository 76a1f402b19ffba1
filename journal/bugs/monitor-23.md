Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestAPauseThatLandsMinutesLateDoesNotUndoAResume$'

# A pause that landed minutes late could make a lagging monitor undo a resume

**How it showed.** The monitor's pause of the Minter is withheld for five minutes, past the end of its incident, and lands just after a new theft. The admin pauses and resumes the Vault.
A Brindle node that is 3 minutes behind then shows the theft, and the monitor pauses the Vault again. No money is at risk, and the admin has to resume once more.

**Cause.** The fix of [monitor-20](monitor-20.md), without which this test's resume holds. The monitor has forgotten the first pause, and sends another with the same nonce.
It takes the one that landed for the new one, so it believes that the Minter ran until after the resume.

**Fix.** That of [monitor-16](monitor-16.md): the resume names the Minter's pause, and the monitor no longer asks whose that was.

A fix in the monitor alone was built first, and undone, because it left the Vault running after a theft, which is worse. Once a pause had been forgotten, later ones had one more unit of gas,
and the monitor kept the hash of each. It read the logs of the block in which the pause began, and took no credit for it if a forgotten transaction was among them.
This test's resume then held, and the tests of monitor-14, -18, -19 and -20 passed. (`evmtest` had to give a log its transaction's real hash.)

But let the theft come after the Vault's resume, in a backdated block, and let the sequencer put the forgotten pause behind it, and not the new one. With that fix the Minter was
paused and the Vault was not. `TestALatePauseInABackdatedBlockDoesNotLeaveTheVaultRunning` shows it: it failed with the fix, and passes without.

Knowing which pause landed does not tell the two histories apart. In both the monitor sees a theft that is stamped before the resume, sends a pause, and sees the old one land, also
stamped before the resume. Only the cause of the delay differs, a node or the sequencer, as in [monitor-16](monitor-16.md).

**Test.** It was an expected failure, and now passes. So does `TestALatePauseInABackdatedBlockDoesNotLeaveTheVaultRunning`.

**Cost.** See monitor-16.

**Tried against it.** The same as there.
