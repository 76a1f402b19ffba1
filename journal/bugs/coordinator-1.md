Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestRemittancesDoNotWaitBehind'

# Large burns stopped remittances while the caps had room

**How it showed.** Beside burns that overfilled the bucket, every batch of a block reverted, and the remittances' p99 was 64 s. Seed 7021712 had the same cause.

**Cause.** The planner counted on the room at the head, and the bucket had refilled by the next block. The Vault then refused a batch that left a lane short, and all those behind it.

**Fix.** Batches are planned for the next block's room, and a run that a cap will stop is charged all the room that it could use. The Vault no longer refuses a batch
over another lane ([contracts-1](contracts-1.md)). A revert there does not raise the fees.

**Test.** Both original cases have a p99 of 12 s and no revert. Their earlier forms failed at 7c56a28. Seed 7021712 is in `seeds.txt` and passes, but now tells another story, so its
case is `TestNoBatchCountsOnRoomThatARefillCouldGiveToAnother`, which fails when a batch in flight is charged nothing.

**Cost.** Lanes 1 and 2 wait while a batch that a cap will stop is in flight.

**Tried against it.** A second reading ran six mixes of large transfers beside peak, under three burst caps. At the Vault, the remittances' p99 was 12 s, and up to 29 s under the least cap. The Minter broke P5, as [coordinator-17](coordinator-17.md).
