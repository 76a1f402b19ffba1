Status: open
Test: go test ./internal/coordinator -count 1 -run '^TestAStrangerWhoHasFilledTwoBlocksCannotSetThePace$'

# After two full blocks, a stranger can set a slow pace by filling every other block

**How it shows.** In a model, a stranger outbids the coordinators and fills two blocks in a row. From then on it delivers three fifths of the traffic in each block, and fills every other one. Releases waited
two minutes after 24 blocks, with one coordinator or two.

**Cause.** That is just what a twin looks like in blocks that are too small, and the fix of [coordinator-15](bug-coordinator-15.md) gives way to it. The coordinator does not know whether the blocks that it sat out were full.

**What was tried.** Giving way to no rival that lags, until 16 blocks in a row have lacked room. Two honest coordinators then crowded each other when blocks shrank to five sixths of the traffic:
they delivered 71% of it instead of 83%, and waits rose from 65 s to 107 s. That needs no attacker, so it is worse. Reading each block's gas used was not tried.

**Until then.** It lasts only while the stranger pays for over half of all block space. Nothing is lost.
