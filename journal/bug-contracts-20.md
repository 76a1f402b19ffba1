Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestAnAnnouncementThatNoCoordinatorCanServeDoesNotHoldUpRemittances$'

# An announcement whose signatures the coordinators lacked held the Minter below peak

**How it showed.** Three honest signers were up, one of them 15 s behind. Two dishonest ones gave their signatures to a stranger alone, who announced each larger deposit 15 s before any coordinator
could deliver it. At peak the remittances' p99 was 70 s, against 23 s without the announcements. The stranger won no block. The fix of [contracts-8](bug-contracts-8.md) caused it.

**Cause.** Once a waiting lane was rested, lane 0 had one block in eight until the announcement lapsed, and it could be made again at once.

**Fix.** A delivery that follows two blocks without any postpones the announcements of lanes 1 and 2 for 12 blocks. So one that cannot be served takes two blocks in fourteen. A rival cannot keep the Minter idle while a coordinator has a batch waiting.

**Test.** That case, which failed before, and now has a p99 of 25 s. `Turns.t.sol` has the rule, and the invariants forecast it.

**Cost.** Up to 11,000 gas for a delivery after idle blocks, by the prices of storage. A rival can use the gaps between a distant coordinator's batches to slow a backlog of large deposits: 146 were minted in 150 s, against 418. A new deployment is needed.

**Tried against it.** Its author ran rivals that leave blocks empty, at two rates and three distances. Lane 1's p99 stayed within 13 s.
