Status: fixed
Test: go test ./internal/services/coordinator -run TestTwoLanesWithBacklogsShareTheBurstCap

# A backlog in lane 1 under the burst cap keeps a transfer of lane 2 out

**Found by** an independent test of the core, with a burst cap of 300,000 in 40 s. A deposit of 200,000 was not minted after 133 s, while 920,000 that came later in lane 1 was.

**Cause.** The planner passed over a lane whose next entry did not fit yet, and gave the room to the other. So the bucket never grew to the size of the large transfer.

**Fix.** While the lane that has waited longer lacks only burst room, half of the refill since it was last served is kept for it. Two lanes with backlogs then share the cap about equally.
If the entry has only missed the start of a block, what the next one refills is not kept ([recore-2](recore-2.md)). A first try that always kept the whole amount made lane 1 late under the least burst cap, which four tests of the simulation showed.
