Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestAResumeDoesNotAnswerALaterLossOnAPausedLedger$'

# A loss on a ledger that is already paused can leave the other running

**How it shows.** Both ledgers are paused, and a multisig prepares the Minter's resume. The dollar's issuer takes from the Vault, and then the resume is sent. The monitor raises `incident`, and
leaves the Minter running. The Vault stays paused, so no dollar leaves it, but deposits that were waiting are minted against too little backing.

If the resume comes first, and the loss falls in the monitor's absence, the Minter is paused only once the loss is final ([monitor-33](monitor-33.md)). By reading, it is not paused if that state is pruned or the loss is older than
`lookback`, and neither is the Vault for a change of a paused Minter's supply. Signers' keys cannot cause any of these losses.

**Cause.** The resume names the Vault's pause ([monitor-16](monitor-16.md)), which is the same before and after the loss. Only the timestamps are left to compare.

**Fix.** In the first case the ledgers are the same as when the admin saw the loss and forced the resume, so the resume has to say more. Its word now also names the damage that the admin accepts:
the shortfall, the other ledger's epoch and cursors, and whether the audit passed. The resume answers nothing while the shortfall is greater than it names. That needs no old state, and no change to the contracts.

Only a state of Ashgrove that is as new as the resume counts, since a lagging node may lack the refill. So the Minter is paused at Ashgrove's next block.

An earlier attempt named the slack, which anybody can change with a gift of dust. That changed the calldata between cosigners, and a reorg of the gift undid the resume. The shortfall of a sound bridge is zero
whatever is given, and any other is rounded up by less than 1%.

**Test.** It was an expected failure. `damage_test.go` has the other cases, and `TestAResumeNamesTheShortfallAndAGiftDoesNotChangeIt` covers the command. The main conditions were taken out in turn, and a test failed each time.

**Cost.** The word has a [new layout](../../docs/monitor.md#resuming), in which the pause's hash has 8 bytes and not 16. An old word is read as before, but an old monitor misreads a new one, so upgrade the monitors first.
The command also reads the backing and the supply. A forced resume accepts up to 1% more than the admin saw, and a gift of that size changes its calldata, as does a repair of the other ledger.

**Tried against it.** By its author only: 400 seeds each of `TestRandomTheftsAndResumes` and the new `TestRandomLossesDuringAPause`, and 3,000 seeds of the simulation.
Also 900 random cases of one theft, pause and resume, with reorgs, stalls, restarts, wipes and nodes that lag or hang, on the old code and the new. None got worse. Missed or late pauses fell from 73 to 43,
and needless ones from 238 to 31. All that are left are of a loss that the surplus covers ([monitor-63](monitor-63.md)).

A second reading saw the tests of monitor-34 to -37, -61, -62 and -66 fail on the code before, and found [monitor-76](monitor-76.md), [monitor-77](monitor-77.md) and [monitor-78](monitor-78.md).
By reading, two things remain. Even dust changes a forced resume's calldata if the shortfall is just above a step of the rounding, though each further change costs the stranger a whole step.
And a forced resume that reads an old head can name a shortfall that has since been refilled. The command prints it.
