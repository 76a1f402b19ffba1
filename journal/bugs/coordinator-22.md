Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestAPartInFlightIsCountedFromARivalsDelivery$'

# After a rival's delivery, a coordinator sent a part that its earlier one made needless

**How it showed.** At seed 81009534, a part for entry 13 was in flight when the other coordinator delivered that entry. The sender saw that, and sent a part for entry 14. Its first part consumed entry 14, and the second
reverted with `NothingDelivered`. That cost only gas.

**Cause.** The inbox counts a part from its cursor. The forecast counted it from where it was planned.

**Fix.** The forecast counts it from the cursor. Such a part consumes other entries than were planned, so it is charged the value of all that it carries, and nothing more is planned behind it in its lane.

**Test.** It was an expected failure, and passes. So does the seed, which failed just before the fix.

**Cost.** After a rival has overtaken a part, that lane's next batch may wait for the part's block.

**Tried against it.** 5,000 simulated seeds from 82,000,000, whose oracle rehearses each reverted batch on the state for which it was planned.
A second reading ran the test, and 3,000 more seeds, and found nothing.
