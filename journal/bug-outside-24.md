Status: open
Test: go test ./internal/api -count 1 -run '^TestALookupIsAnsweredBesideANodeThatOverstatesItsHeadAndThenHangs$'

# One node of three that overstates its head and then hangs makes a look-up a 503

**How it shows.** It breaks N8, by which one node of three that lies is no cause for a 503. At 8511a00, in the story `rivals`, one of api-1's three Ashgrove nodes added 1,000 to the number of its head for 36 s, and then hung.
A look-up that was made 0.8 s before that change ended after 3.8 s with "it has yet to index block 1168 of Ashgrove". The true head was 168. The next look-up was answered at once. No answer was wrong.

**Cause.** By reading: while the node answers, it fails to link its head, which is ignored, so the node is never distrusted. Once it hangs, `withUnlinked` takes that head for its claim after 1 s,
and `catchUp` waits 2 s for the block. That fits the 3.8 s, but the record has none of the replica's own requests. The rule came with the fix of [outside-15](bug-outside-15.md), whose second reading met such liars.

**Why it is open.** No fix was tried. The rule keeps near nodes that lag from outvoting a far one, so it cannot simply go. The manual says that a replica is behind while one node is over 2 s ahead of the rest.

**Until then.** Ask again, or ask the other replica, and take that node off the list.

**Test.** In simulated time, such a node of Brindle gives the same error, which is the expected failure. If it does not hang, there is none.
