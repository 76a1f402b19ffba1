Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestATheftThatAnotherPausesInBackdatedBlocksPausesTheVault$'

# If somebody else pauses the robbed ledger in a backdated block, the other ledger was left running

**How it showed.** The admin pauses and resumes the Vault while Brindle's sequencer is stalled. Three keys forge a mint, and the admin pauses the Minter. Both land
in catch-up blocks that are stamped before the Vault's resume. The monitor raised `incident`, and left the Vault running. This is what [monitor-14](monitor-14.md) left.
The same follows, by reading, if the monitor's own pause lands so and it restarts just then, or had sent an earlier one that was lost in the same stall.

**Cause.** A resume of one ledger answers the other's findings if that ledger had been paused by then, and the timestamps said that it had. The monitor alone can do no better.
Let the theft and the pause really come before the resume, with a Brindle node that hangs for the time of the stall. The monitor is then given the same blocks at the same
moments, and there it must not pause the Vault again. The two differ only in what the admin knew.

**Fix.** `resume` takes a word that names the other ledger's last pause, and only stores it. `trestle admin resume` reads it before its audit. Once the robbed ledger is paused,
the monitor takes the resume for an answer only if it names that pause. This replaces the guess from the monitor's own transactions (monitor-14, -18 and -20), which caused
[monitor-23](monitor-23.md). The timestamps still have to agree, so no word can make a resume answer a theft that is stamped after it.

The word has the hash of the pause's block, since a reorg can put a theft ahead of a pause at the same height. It has the heights of the pause and of the last resume, so that
an earlier pause on a lagging node is not taken for a later one. It names no head: a monitor that finds an old loss late would then undo a resume that a multisig had
prepared meanwhile, and two cosigners would get different calldata.

**Test.** It was an expected failure, and now passes. Those after it in `resume_test.go` cover the hung node, a lagging node that shows an earlier pause, resumes that were
prepared long before, and reorgs of the named pause. Each condition of the fix was taken out in turn, and one of them failed each time. `TestAResumeNamesTheOtherLedgersPause`
covers the command.

**Cost.** `resume` has a new selector and writes one more slot, and the Vault is 49 bytes larger. The monitor reads that slot once for each resume, and again after a reorg.
The admin has to resume once more in three cases, each with a finding open on the other ledger, which is paused:

- That pause began after the resume was prepared. Before, the resume answered a theft that the admin had not seen.
- A reorg has replaced the pause's block, and the monitor did not see the named one after the finding. Or a lagging node shows an orphaned pause before the named one.
- The resume names no pause, because it was made by hand, or forced while most of the other ledger's nodes were out of reach.

**Tried against it.** The tests of monitor-14, -18, -19, -20 and -23, 2,000 seeds, and the drills.

A second reading took out the comparison with the named pause, and this test failed. It wrote `TestRandomTheftsAndResumes`, with forgeries, losses, resumes that are prepared early, stalls with backdated
blocks, nodes that lag or go back, restarts and wipes, but no reorgs or repairs. In 1,000 seeds no theft was left unpaused. `TestAForcedResumeNamesNothingOnALiarsWord` has one liar of three nodes, who never
changed the name. If another node is down too, it can make the command name an earlier pause or none, which only answers less. A move to a successor was only read. It found:

- Fixed: a node that goes back to an earlier pause ([monitor-30](monitor-30.md)), a command that names a pause from its wait ([monitor-31](monitor-31.md)), a second stall
  ([monitor-32](monitor-32.md)), and a loss in a paused Vault during an absence ([monitor-33](monitor-33.md)).
- Caused by this fix, and fixed since: a needless pause ([monitor-35](monitor-35.md)) and a late one ([monitor-36](monitor-36.md)) after a reorg.
- Not cured by it, and fixed since: a loss on a ledger that is already paused ([monitor-34](monitor-34.md)), and a loss that a hung node shows late ([monitor-37](monitor-37.md)).
