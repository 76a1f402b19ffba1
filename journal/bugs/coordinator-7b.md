Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestAStandbyStepsInWhateverItsClock$'

# A standby whose clock was ahead stepped in late

**How it showed.** When the leader died, releases waited up to 30, 37 and 48 s, with the standby's clock ahead by 5 s, 12 s and an hour.

**Cause.** It compared a block's timestamp with its own clock.

**Fix.** It takes the least time by which any of the last 64 blocks was seen after its timestamp. What exceeds 3 s, or is negative, is its clock's error. Going by when
a block was seen would not do: a large block arrives seconds late, and would seem to have left out work that came after it.

**Test.** The original cases, and a clock that is an hour behind. Before the fix, the three failed with the same waits.

**Cost.** A clock that is ahead still costs up to 3 s. If every block arrives over 5 s late, a standby may step in needlessly.

**Tried against it.** A second reading ran the test and read the fix, and found nothing. It ran no variation.
A further reading ran clocks that are 1 s, 2.9 s, 3.1 s and 25 hours ahead, and 2 s and 13 s behind, which passed.
