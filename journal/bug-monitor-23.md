Status: open
Test: go test ./internal/monitor -count 1 -run '^TestAPauseThatLandsMinutesLateDoesNotUndoAResume$'

# A pause that lands minutes late can make a lagging monitor undo a resume

**How it showed.** The monitor's pause of the Minter is withheld for five minutes, past the end of its incident, and lands just after a new theft. The admin pauses and resumes the Vault.
A Brindle node that is 3 minutes behind then shows the theft, and the monitor pauses the Vault again. No money is at risk, and the admin has to resume once more.

**Cause.** The fix of [monitor-20](bug-monitor-20.md), without which this test's resume holds. The monitor has forgotten the first pause, and sends another with the same nonce.
It takes the one that landed for the new one, so it believes that the Minter ran until after the resume.

**Fix.** None yet. The fix of monitor-20 stays, since that bug left the Vault running after a theft. One is left, and has not been tried: make the new pause differ from the
forgotten one, and look up which has landed.

**Test.** It requires the finding, and expects that the Vault is paused again.

**Cost.** None.
