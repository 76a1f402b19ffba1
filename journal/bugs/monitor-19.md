Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestANodeThatHangsLeavesAPauseWithinThirtySeconds$'

# A node that hung could make a pause take 41 s

**How it showed.** Of three nodes one hung, and the other two, 500 ms away, refused five bids in different words. The Vault's pause missed its block, and
landed up to 41 s after the forgery, against 29 s with three nodes up. Without refusals the hung node cost no block, since heads come from memory.

**Cause.** Each bid waited a second for the third node, in case it refused in the same words as another.

**Fix.** A node that has been waited for in vain is not waited for again in that step, once more than half have refused a bid or given an estimate.

**Test.** A monitor steps on a fake clock. The cases with refusals took 30 to 41 s before the fix, and take at most 29 s.

**Cost.** None.

**Tried against it.** Ten moments of Ashgrove's slot, with nodes 20 and 500 ms away: the hung node changed no pause's block. A node that answers each request just
within the second was not measured.
A further reading ran the test under the race detector, read `poll` for a majority that it could cut short, and found none.
