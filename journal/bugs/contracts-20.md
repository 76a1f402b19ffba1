Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestARivalWithEarlierSignaturesDoesNotHoldUpRemittances$'

# An announcement whose signatures the coordinators lacked held the Minter below peak

**How it showed.** Three honest signers were up, one of them 15 s behind. Two dishonest ones gave their signatures to a stranger alone, who announced each larger deposit 15 s before any coordinator
could deliver it. At peak the remittances' p99 was 70 s, against 23 s without the announcements. The stranger won no block. The fix of [contracts-8](contracts-8.md) caused it.

**Cause.** Once a waiting lane was rested, lane 0 had one block in eight until the announcement lapsed, and it could be made again at once.

**Fix.** A delivery that follows four blocks without any postpones for 20 blocks an announcement of lane 1 or 2 that was binding in them. So one that cannot be served takes about one block in six.

**Test.** That case, which failed before, and now has a p99 of 28 s. `Turns.t.sol` has the rule, and the invariants forecast it.

**Cost.** Up to 11,000 gas for a delivery after idle blocks, by the prices of storage. A rival can use the gaps between a very distant coordinator's batches to hold up large deposits ([coordinator-31](coordinator-31.md)). A new deployment is needed.

**Tried against it.** Its author ran rivals that leave blocks empty, at two rates and three distances. Lane 1's p99 stayed within 13 s.
A second reading broke the first form, two idle blocks for twelve, with a rival that serves only lane 0 ([contracts-22](contracts-22.md)). By reading, a postponement changes only when an announcement binds, and never its end.
`scripts/mutate` removed each guard of the offers, turns and parts in turn, and a test noticed every one.
With every coordinator 100 ms or more from its node, this case still misses P5, which is part of [coordinator-31](coordinator-31.md).

**Since.** [The Slot](../rationed-slot.md) replaced announcements and the rule for parts. The test above now guards the same outcome.
