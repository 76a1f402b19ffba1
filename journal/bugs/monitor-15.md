Status: withdrawn
Test: go test ./internal/services/monitor -count 1 -run '^TestEarlyDeliveriesInTheMonitorsAbsenceOnlyRaiseAnAlertWhereSignersDoNotWait$'

# Where signers do not wait, a true transfer that was delivered early in the monitor's absence only raises an alert

**How it showed.** Three keys deliver true transfers before they are final while the monitor is down. On its return it raises `suspicious`, and does
not pause. This is what [monitor-5](monitor-5.md) and [monitor-21](monitor-21.md) left: every release, a mint if Brindle has a tag, and a mint if Brindle has one
confirmation in every lane, or had before its last change, and is not known to make empty blocks. 7c56a28 paused the last of these, and no release.
Money is lost only if a reorg then drops the transfer.

**Cause.** A monitor that was down has only the two chains. Each case has an honest history with the same blocks, hash for hash, since a signature depends on the entries
alone. Let the thief deliver in the destination's block n, at time t, entries that become final at f.

- A release. Honest signers sign at f, and the delivery lands after it. A reorg, which may be seven blocks deep, then builds the thief's block n and its successors.
  A burn waits 12 s at most, so two blocks are enough.
- A mint under Brindle's tag. The same, for any f before the tag reaches block n: every block above the tag may be replaced.
- A mint on a Brindle that may idle. The sequencer stalls after block n-1. To a signer that is an idle ledger, so it signs at f. The catch-up then builds the thief's block n.

So any rule that pauses for the thief pauses for these too ([A6](A6.md)), as long as signers sign at f and the contract takes the signature in block n.

**Fix.** None that leaves the contracts and the 30 s promise as they are. Signers would have to wait until block n cannot be replaced. For a release that is 84 s, and under
Brindle's tag the tag's whole delay. Beside an idle Brindle they would wait until somebody makes a block, which a coordinator does after 30 s. We tried that, and the three tests of signing
beside such a ledger failed. Where a ledger does not backdate, `max_backdating` gives the pause for a mint.

**An attempt that was not kept.** We built a fix that changes the contracts. Each signature carries a time, and the inbox refuses it in an older block.

- A signer signs the EIP-712 message `Attestation(bytes32 checkpoint,uint64 notBefore)` over the checkpoint's digest, and appends the time, which makes 73 bytes. The time is that of
  the source block at which it found the checkpoint final, less a lead of 9 s for deposits and 2 s for payouts. Each gives its own, since that block may be replaced and they could not agree.
  If the source's time goes back by over 10 s, it signs again.
- The inbox calls a new `Governance.verifyTimed`, which reverts with `BlockTooOld` if the block is older than any signature's time. That leaves the Vault's size alone, and costs about 3,300 gas.
  A simulation has the head's timestamp, so it comes from the zero address, for which the check is skipped.
- A coordinator counts only signatures that are good at the head's timestamp plus the usual block time, the second shortest of the last eight. It goes on collecting for the other
  checkpoints, since a liar can name any time. If a block is overdue and only its timestamp is lacking, it sends an empty transaction.
- A quorum holds an honest signer. So the review pauses for a delivery whose block is more than the lead older than both the last block at which the entry was not final, and the earliest
  at which any branch can have made it final. That replaces `predatesSigning`.

This entry's test then passed, as did 3,000 seeds. For those the oracle had to accept `BlockTooOld`, and a `Premature` finding after too deep a reorg. A delivery within the lead was still
not paused, which includes every true burn of lane 0.

It was not kept because it breaks P5 for releases with every signer honest and up. These are waits from finality in the simulation's `stage`, at 300 burns a second for three to four minutes:

| Case | p99 now | p99 with the attempt |
| --- | --- | --- |
| No fault | 12 s | 12 s |
| Ashgrove misses one slot | 24 s | 24 s |
| It misses one, makes a block, and misses the next | 24 s | **32 s** |
| It misses one, and its timestamps are 8 s behind Brindle's | 24 s | **30 s** |
| It misses two as above, and is 8 s behind | 24 s | **40 s** |
| No slot is missed, and it is 20, 24 or 30 s behind | 12 s | 29 s, **33 s**, **39 s** |
| A 6-block reorg that drops nothing, and spreads the same transactions over the new blocks at random; 8 shuffles at 2 moments | 12 s | 12 to 26 s |

That reorg undoes no release now. With the attempt, it undid 9,900 to 17,100 in 6 of the 16 runs: a batch that moves into an older block reverts, and so does every batch after it.
The table counts those releases to their first delivery. At 20 transfers a second, mints waited just as long with the attempt as without, under skew of up to 30 s either way, a catch-up
of Brindle, and a 6-block reorg of Ashgrove. Releases to an idle Ashgrove took up to 24 s in place of 12 s.

`lagging-reorg` is not the reason. It failed once on a crowded machine, with a p99 of 100 s for releases. On 12 cores of its own it passed, with 44.5 s for mints and 13.4 s for releases,
or 81 s to the delivery that survived. The [recorded run](../results/lagging-reorg.json) without the attempt has 81 s too.

**Its last variant failed too.** For releases only, a coordinator expected the head's timestamp plus the time since it saw the head.

| Case | p99 now | p99 with the variant |
| --- | --- | --- |
| The three rows above with missed slots that break P5 | 24 s | 24 s, 29 s, 29 s |
| No slot is missed, and Ashgrove is 20, 24 or 30 s behind | 12 s | 29 s, **33 s**, **39 s** |
| One block takes 28 s, and Ashgrove is 4 or 8 s behind | 28 s | 29 s, **33 s** |

The reorg still undid 13,500 to 17,100 releases, in 4 of 8 runs. When Ashgrove caught up with old timestamps, honest batches reverted with `BlockTooOld`, and that failed 26 of 500 seeds
from 87,000,000. The skew and the reorg come from the inbox's rule, so no coordinator can cure them. A longer lead buys a second of skew for each second of early delivery that goes unpaused, and
a burn waits 12 s at most. So times in signatures need P5 to assume that the two ledgers' timestamps are within a few seconds. Neither `make mutate`, the planted bugs nor `-race` were run
on the attempt, and the model was not extended.

**Other evidence, by reading.**

- *Signers' records* cannot decide it. Against three thieves, two honest signers say that the delivery came early, and three say that it did not. Two dishonest signers can say the same of
  an honest delivery that a reorg moved, while the three honest ones deny it. The monitor hears the same in both.
- *The monitor's own node* has no standard way to say when it first saw a block, or which blocks it dropped. It may have been down with the monitor, and a catch-up drops no block.
- *A second monitor* that was up does pause. That is the README's advice.

**A narrowing that three keys get round.** Each signature would name a source block, by height and hash: the newest that no allowed reorg replaces, which is the one that has lane 0's confirmations.
The inbox would log these and refuse nothing, so it needs no clock. The review would pause for a delivery whose signatures all name too old a block, or one that the source lacks.
With the default confirmations, that convicts a release of lane 1 or 2 that had fewer than 4 or 10, and a mint that had fewer than 9 or 25. It was not built, for these reasons:

- *The thief chooses the lane.* In lane 0 an honest signer may name the transfer's own block, which the thief knows at one confirmation. The signatures are then the same, byte for byte, so the three honest histories above
  still stand. Any amount can be split to fit that lane, which may use all of each cap, where the others get nine tenths. `TestEarlySmallReleasesInTheMonitorsAbsenceArePausedIfAReorgDropsTheirBurns` does it on the real contracts: this entry's
  26,000 as 26 burns, all released on the strength of their own block. This entry's mints are in lane 0 already. So the rule would lower no loss, and convict only a thief who does not split.
- *Naming a later block in lane 0* means waiting for more confirmations. To convict a mint that a reorg can still drop, that is 84 s more, which P5 forbids. For burns it is 2 s, at every honest release.
- *By reading, prediction.* An empty block of a sequencer follows from its parent and its timestamp, so on a quiet Brindle the thief can name blocks that do not exist yet. That also defeats the 2 s, unless others are transacting.
- *By reading, hiding.* A height that the source has not reached looks like a node that lags, and the review skips a log that stays unreadable for five minutes. Under the source's tag the rule does nothing.

By reading, it would not convict an honest signer who lags, or signs an old checkpoint late, since that signer names a newer block. It would after a reorg as deep as lane 0's confirmations, even one that dropped no transfer.
What survives is a rule for releases alone, on a busy Brindle, at 2 s more for each, and with new contracts and signatures. That was not built either: it would only reveal a thief whose burn
has survived, since one that a reorg drops is paused as a forgery already, and it leaves this entry's mints.

**Test.** A release, and a mint on a Brindle with a tag and on one that may idle. Each requires the alert, and that nothing is paused. The split release is
only a second early, so it raises no alert either. Its test requires the pause if a reorg drops the burns.

**A second reading of that argument** found it sound. The source picks the lane by the amount, lane 0 has the whole of each cap, and a thief gains only from transfers that it sends, and so can split.
What the rule leaves unchanged is the most that a thief can take: splitting does cost it a fee and gas for each piece, and the rule would still convict an early delivery of somebody else's large transfer.
The split release is not paused by a monitor that is up either, which is a stated limit of [the monitor](../../docs/monitor.md). So its test shows that the thief can split, and nothing about the monitor's absence.

**Cost.** None.

**Withdrawn.** No monitor can both pause for every early delivery in its absence and never pause an honest bridge, because the two histories under "Cause" have the same blocks. So this is a stated limit.
It costs money only if a reorg then drops the transfer. The cursor is then false, and the monitor pauses for it on its return, within the same caps as for any forgery. Three keys could forge outright anyway.
Run two monitors, and pause as the admin if `suspicious` has no other cause.
