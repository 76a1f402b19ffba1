Status: open
Test: go test ./internal/monitor -count 1 -run '^TestAResumeDoesNotAnswerALaterLossOnAPausedLedger$'

# A loss on a ledger that is already paused can leave the other running

**How it shows.** Both ledgers are paused, and a multisig prepares the Minter's resume. The dollar's issuer takes from the Vault, and then the resume is sent. The monitor raises `incident`, and
leaves the Minter running. The Vault stays paused, so no dollar leaves it, but deposits that were waiting are minted against too little backing.

If the resume comes first, and the loss falls in the monitor's absence, the Minter is paused only once the loss is final ([monitor-33](bug-monitor-33.md)). By reading, it is not paused if that state is pruned or the loss is older than
`lookback`, and neither is the Vault for a change of a paused Minter's supply. Signers' keys cannot cause any of these losses.

**Cause.** The resume names the Vault's pause ([monitor-16](bug-monitor-16.md)), which is the same before and after the loss. Only the timestamps are left to compare.

**Why it is open.** In the first case the ledgers are the same, byte for byte, as when the admin saw the loss and forced the resume, which has to hold. So the resume has to say more.

One fix was tried, in the monitor and its tests alone. The word gave up nine bytes of its hash for the other ledger's epoch and slack. The resume answered nothing if a state from after it had that epoch and
less slack. That needs no old state and no change to the contracts. Both cases of the test were then paused in time, and the random stories and the tests that a resume is not undone gave the same results.
It was dropped for two new faults, both seen in tests, since anybody can change the slack with a gift of one millionth of a dollar:

- The gift changes the resume's calldata. So a stranger can keep cosigners from ever getting the same, which [admin.md](../docs/admin.md) promises.
- If a reorg drops the gift, the monitor undoes the resume.

Not tried, for lack of time: name the shortfall that the admin accepts, which is zero unless the resume is forced, so that no gift changes it. By reading, that would miss a loss that the surplus covers.
