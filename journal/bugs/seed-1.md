Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestSeedsThatOnceFailed$/^(910004437|910008569)$'

# A node's absurd cursor crashes the coordinator

**Found by** the simulation, in a search of 25,000 seeds. No release had it.

**How it showed.** A node gave the largest number as a cursor of the Vault, and the coordinator panicked.

**Cause.** To see whether a lane might claim room, it compared the last signed entry with the cursor plus one, which wrapped to zero.

**Fix.** It compares with the cursor, as the planner does.

**Cost.** None.
