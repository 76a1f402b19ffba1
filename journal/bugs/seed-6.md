Status: fixed
Test: go test ./internal/services/coordinator -run TestLaneOneLeavesTheDailyRoomOfALaneTwoWhoseTurnItIs

# A batch counted on daily room that lane 2 had only ahead of lane 1

**Found by** seed 930002924 of the simulation.

**How it showed.** A batch of three mints made two, and reverted with `ShortDeliveryTooSoon`. At the Vault, the large transfer would have lost its turn.

**Cause.** When it is lane 2's turn, the planner gives it room first. The inbox always serves lane 1 first. That makes no difference unless lane 1 has more daily room, as it does with its share of the last tenth.

**Fix.** Lane 1 then takes no more than lane 2 has left. Its other transfers go in the next batch.

**Test.** It fails without the fix, and the seed now passes.
