Status: open
Test: go test ./internal/monitor -count 1 -run '^TestATheftThatAnotherPausesInBackdatedBlocksPausesTheVault$'

# If somebody else pauses the robbed ledger in a backdated block, the other ledger is left running

**How it showed.** The admin pauses and resumes the Vault while Brindle's sequencer is stalled. Three keys forge a mint, and the admin pauses the Minter. Both land
in catch-up blocks that are stamped before the Vault's resume. The monitor raises `incident`, and leaves the Vault running. This is what [monitor-14](bug-monitor-14.md) left.
The same follows, by reading, if the monitor's own pause lands so and it restarts just then, or had sent an earlier one that was lost in the same stall.

**Cause.** A resume of one ledger answers the other's findings if that ledger had been paused by then, and the timestamps say that it had.

**Fix.** None in the monitor is possible that also keeps a resume. Let the theft and the pause really come before the resume, with a Brindle node that hangs for the time of
the stall. The monitor is then given the same blocks at the same moments, and there it must not pause the Vault again. Pausing in both cases would
trade this bug for that one. The two differ only in what the admin knew, so `resume` would have to name the other ledger's last pause. That changes both contracts,
of which the Vault is at its size limit, and has not been tried.

**Test.** It requires the alert, and expects that the Vault is not paused.

**Cost.** None.

**Tried against it.** A further reading checked the argument, and fixed the two cases that the monitor can tell apart ([monitor-20](bug-monitor-20.md)).
