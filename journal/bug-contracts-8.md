Status: open
Test: scripts/forge test --match-test testExpectedFailureARivalCannotKeepALaneWithRoomWaiting

# A rival that wins every block of the Minter can keep a lane waiting while another has a backlog

**How it showed.** With 100,000,000 of large deposits held back by the burst cap, a rival offers their checkpoint again in each block. Each offer mints a
little, and takes the block's one delivery. Remittances wait for as long as the backlog lasts, and are refunded if they expire. No money is lost.

**Cause.** The Minter takes one delivery a block, and cannot know of a checkpoint that the delivery does not present. This is what is left of [B7](bug-B7.md).

**Fix.** None. The first version remembered how far each lane was due, which let a rival void honest batches ([contracts-1](bug-contracts-1.md)) and did not
stop this. A fix needs a new way to announce a checkpoint without taking the slot. A deployment whose ledger allows it can turn `one_delivery_per_block` off.

**Test.** It expects the honest delivery to find the slot taken after 30 s.

**Cost.** None.

**Tried against it.** Nothing beyond the options above.
