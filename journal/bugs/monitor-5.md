Status: fixed
Test: go test ./internal/services/monitor ./internal/services/signer -count 1 -run '^(TestTrueDepositsMintedEarlyInTheMonitorsAbsenceArePausedWithTheDefaultSettings|TestDepositsMintedALittleEarlyInTheMonitorsAbsenceArePaused|TestNoDepositIsSignedAheadOfAStalledDestination)$'

# A true deposit that was minted early in the monitor's absence only raised an alert

**How it showed.** Three keys mint true deposits on their first confirmation while the monitor is down. On its return it raised
`suspicious` and did not pause. 7c56a28 paused for such mints, though not for releases.

**Cause.** Only the destination's timestamps date a past delivery. An honest mint that was signed during a sequencer's stall landed in
the first catch-up block, which has the same number, timestamp and contents as the thief's block ([A6](A6.md)). So no rule of the
monitor alone can tell them apart. Nor would a source block's hash in the signature: the thief invents one, and it looks like an orphan.

**Fix.** Honest signers no longer make that block possible. They sign a deposit only once a block of Brindle that no reorg will replace is
about as new as the Ashgrove block that makes the deposit final (`protocol/lead.go`). A quorum holds an honest signer, so an honest mint always
follows such a block. The review applies the same rule to the blocks before a mint that looks early, and pauses if none allowed it. It
compares only the ledgers' timestamps. With the default ledgers it convicts a mint that is over 12 s older than the last block at which the
deposit was not final, as 7c56a28 did. No contract or format changes.

An earlier, partial fix stays: a release of a later burn also dates a mint (`TestLargeDepositsMintedEarlyInTheMonitorsAbsenceArePaused`).

**What still only alerts** is open, as [monitor-15](monitor-15.md). An early release, as at 7c56a28: an allowed reorg moves an honest one further back than any burn waits. A mint
where Brindle has a tag, or has one confirmation in every lane and is not known to make empty blocks ([monitor-21](monitor-21.md)): that is how a ledger without empty blocks is set up, and a
signer cannot tell its idling from a stall. There `max_backdating` gives the pause.

**Test.** The first was the expected failure. The signer's test requires that neither kind of checkpoint is signed ahead, also after a restart.

**Cost.** A signer signs no deposit while Brindle is stalled or its Brindle node is down, and is late by as much as that node is over 10 s behind.
It reads two more headers for each of Brindle's blocks, in no more round trips. On a Brindle that idles although it has several confirmations,
the coordinator sends empty transactions until the signers sign. Signers of an earlier version could make a monitor of this one pause after a catch-up.

**Tried against it.** A first version went by Brindle's head. `TestHonestMintsInBackdatedBlocksPauseNothing` skips slots at random, orphans the
blocks that the signers saw, and backdates their replacements: that version pauses, and this one does not. The simulation runs the real signers
through stalls, catch-ups and shorter branches.
5,000 seeds passed. A signer that was holding deposits back first still said `signing`, which means caught up, and now says `abstaining`.
A second reading found no pause of an honest bridge. `TestHonestMintsAmidShorterBranchesPauseNothing` passed 100 seeds, and fails if signers run 24 s further ahead.
Real signers and a real monitor went through A6's stall of 60 s, and one of 90 s between two shorter branches while the monitor was wiped. It did find that deposits
could stall for good ([signer-13](signer-13.md)), or wait needlessly ([signer-14](signer-14.md)).
