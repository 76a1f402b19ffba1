Status: open
Test: go test ./internal/monitor -count 1 -run '^TestAResumeDoesNotAnswerALaterLossOnAPausedLedger$'

# A loss on a ledger that is already paused can leave the other running

**How it shows.** Both ledgers are paused, and a multisig prepares the Minter's resume. The dollar's issuer takes from the Vault, and then the resume is sent. The monitor raises `incident`, and
leaves the Minter running. The Vault stays paused, so no dollar leaves it, but deposits that were waiting are minted against too little backing.

If the resume comes first, and the loss falls in the monitor's absence, the Minter is paused only once the loss is final ([monitor-33](bug-monitor-33.md)). By reading, it is not paused if that state is pruned or the loss is older than
`lookback`, and neither is the Vault for a change of a paused Minter's supply. Signers' keys cannot cause any of these losses.

**Cause.** The resume names the Vault's pause ([monitor-16](bug-monitor-16.md)), which is the same before and after the loss. Only the timestamps are left to compare.

**Why it is open.** No fix was built. In the first case the ledgers are the same, byte for byte, as when the admin saw the loss and forced the resume, which has to hold. So the resume would have to name
the other ledger's slack too, and its word is full. The second case needs the state at the pause's block, which a pruned node lacks.
