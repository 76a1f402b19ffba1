Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestARivalThatWinsEveryBlockStarvesNoLaneOfTheMinter$'

# A rival that won every block of the Minter could keep a lane waiting while another had a backlog

**How it showed.** With 100,000,000 of large deposits held back by the burst cap, a rival offered their checkpoint again in each block. Each offer minted a
little, and took the block's one delivery. Remittances waited for as long as the backlog lasted, and were refunded if they expired.

**Cause.** The Minter takes one delivery a block, and could not know of a checkpoint that the delivery did not present. This was what was left of [B7](B7.md).

**Fix.** A slot for each lane would break the brief's one delivery a block. So the batch that loses the block tells the Minter instead: `offer` delivers if the block is free, and otherwise
records how far each lane is signed. A coordinator uses it for 64 blocks after losing one with its work undone, and meanwhile takes over at once when more is signed than is announced. While an announced lane has room, a delivery must move the lowest such lane,
or one that has not moved for eight blocks, and must serve a lane that has waited that long. That leaves lane 0 nine blocks in twelve, and peak needs 8.35.

An announcement cannot be turned against honest batches, as the mark in [contracts-1](contracts-1.md) was. It needs a quorum's signatures, binds only after four blocks, and coordinators read it and
plan by it. It lapses if its lane does not move for 16 blocks, and ends after 64, and idle blocks postpone it ([contracts-20](contracts-20.md)).

**Test.** The rival outbids the real coordinators in every block, at peak and behind a backlog of large deposits, and tries the worst delivery first, whole or in parts. The remittances' p99 is 15 to 17 s, also over 330 s.
`Turns.t.sol` has the original case, which failed before, and each rule. The invariants forecast the rules, and notice two planted bugs. `TestAnnouncementsDoNotHoldUpHonestBatches` has a stranger announce
everything, and the seeds' attacker announces too.

**Cost.** About 18,000 gas for each delivery to the Minter, and one more call by a coordinator for each block. Under such a rival, each coordinator pays for a batch that loses in most blocks. A new deployment is needed. While a lane is announced, the lowest goes first,
where a coordinator would have given the lanes equal turns.

**What it does not change.** A turn is at least one checkpoint, and that may be one block of the source. If the source's blocks are about as short as the Minter's, a rival can keep a backlog from shrinking, as before.
A lane has turns only while the caps have room for its largest transfer. A Vault that is deployed with one delivery a block has no turns.

**Tried against it.** After a fee war, a standby preferred a batch small enough for its node's fee cap, which was the rival's own, and so saw nothing wrong for a minute.
At the Minter it now prefers at least a checkpoint. The seeds found that keeping space for the announcement could leave none for a checkpoint, so an offer names only what fits.
A longer run had a p99 of 33 s, because the coordinators stood by while the rival worked through one announcement, and made the next too late.
A second reading played announcements that no coordinator can serve, which broke P5 ([contracts-20](contracts-20.md)), and rivals that leave blocks idle ([coordinator-30](coordinator-30.md), [coordinator-31](coordinator-31.md)).
By reading, a losing offer changes nothing but the announcements, they can only refuse a delivery, and they end within 64 blocks, so none matters after a repair's timelock or at a successor.

**Since.** [The Slot](../rationed-slot.md) replaced announcements and the rule for parts. The test above now guards the same outcome.
