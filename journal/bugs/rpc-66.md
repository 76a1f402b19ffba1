Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestAReorgDoesNotHandTheHeadToANodeThatIsCutOff$'

# In a reorg, slow nodes hand the head to one that is cut off

**Found by** CI, in which that test failed on a crowded machine.

**How it showed.** One node of three is cut off at block 20, and a reorg has reached only one of the others. If each answers in 600 ms, the head is block 20, and not block 1,001.

**Cause.** `Quorum.Head` asks again for a second while the nodes disagree. It counted from its first request, so one slow round used all of that time.

**Fix.** The second begins when the disagreement is seen. The test now runs on a simulated clock, with delays of 0, 0.6 and 1.5 s, and fails without the fix.

**Cost.** While the nodes stay split, a head takes one round of requests longer.
