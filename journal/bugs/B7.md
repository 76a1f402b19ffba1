Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestARivalThatWinsEveryBlockStarvesNoLaneOfTheMinter$'

# Whoever won every slot could have good deposits refunded after the cap had room again

**How it showed.** A cap stopped lane 2 once. A rival then delivered one remittance in every block and left that lane out, until its deposits expired.

**Cause.** A lane stayed marked as behind, and so could be left out, until it had caught up.

**Fix.** There is no mark. A small delivery must bring each lane to every checkpoint that it presents, unless that lane's caps have no room at that
moment. That rule knows only of the checkpoints that a delivery presents, and does not bind a part. Against those, a coordinator announces what is waiting,
and the lanes take turns ([contracts-8](contracts-8.md)).

**Test.** It fails when the rule for small deliveries is removed.

**Cost.** None.

**Tried against it.** A second reading ran the test and the removal of each guard. By reading, presenting a lane with a gap or an
empty run does not get round the rule, which looks at the cursors.

**Since then** the rule and its test have gone with the contracts of version 1. A delivery may leave a lane out, and the test above shows that a rival starves none.
