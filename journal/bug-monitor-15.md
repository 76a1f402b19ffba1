Status: open
Test: go test ./internal/monitor -count 1 -run '^TestEarlyDeliveriesInTheMonitorsAbsenceArePausedWhereSignersDoNotWait$'

# Where signers do not wait, a true transfer that was delivered early in the monitor's absence only raises an alert

**How it showed.** Three keys deliver true transfers before they are final while the monitor is down. On its return it raises `suspicious`, and does
not pause. This is what [monitor-5](bug-monitor-5.md) and [monitor-21](bug-monitor-21.md) left: every release, a mint if Brindle has a tag, and a mint if Brindle has one
confirmation in every lane, or had before its last change, and is not known to make empty blocks. 7c56a28 paused the last of these, and no release.
Money is lost only if a reorg then drops the transfer.

**Cause.** A monitor that was down has only the two chains. Each case has an honest history with the same blocks, hash for hash, since a signature depends on the entries
alone. Let the thief deliver in the destination's block n, at time t, entries that become final at f.

- A release. Honest signers sign at f, and the delivery lands after it. A reorg, which may be seven blocks deep, then builds the thief's block n and its successors.
  A burn waits 12 s at most, so two blocks are enough.
- A mint under Brindle's tag. The same, for any f before the tag reaches block n: every block above the tag may be replaced.
- A mint on a Brindle that may idle. The sequencer stalls after block n-1. To a signer that is an idle ledger, so it signs at f. The catch-up then builds the thief's block n.

So any rule that pauses for the thief pauses for these too ([A6](bug-A6.md)), as long as signers sign at f and the contract takes the signature in block n.

**Fix.** None that leaves the contracts and the 30 s promise as they are. Signers would have to wait until block n cannot be replaced. For a release that is 84 s, and under
Brindle's tag the tag's whole delay. Beside an idle Brindle they would wait until somebody makes a block, which a coordinator does after 30 s. We tried that, and the three tests of signing
beside such a ledger failed. Where a ledger does not backdate, `max_backdating` gives the pause for a mint.

One fix is left, and has not been tried. A checkpoint could carry the time at which it became final, and the inbox refuse it in an older block. That changes what is
signed, both contracts, of which the Vault is at its size limit, and every program that delivers.

**Test.** A release, and a mint on a Brindle with a tag and on one that may idle. Each requires the alert, and expects that nothing is paused.

**Cost.** None.
