Status: fixed
Test: go test ./internal/services/signer -count 1 -run '^TestAThawedSignerDoesNotTakeAnOldHeadForThePresent$'

# A signer that was frozen says `signing` for a moment, far behind its node

**How it shows.** It breaks S3. In the story `blackout` at 7e2611e, all five signers were frozen for 40 s. Just after they ran again, 17 pages said `signing` at heights up to 39 blocks behind
their own nodes. In the two feeds that were traced, that ended within 0.3 s. What is signed is not affected.

**Cause.** It is what is left of [outside-4](outside-4.md), whose fix abstains only until a step has ended. By reading, the first steps take the head that the subscription read last,
while newer ones wait in its socket. That head passes for current if it is younger than `max_head_age`.

**Fix.** After over 10 s without a new step, a signer asks its node for the newest block, and shows `abstaining` until its subscription has given it that height. It signs meanwhile.

**Test.** A node whose subscription is 40 s behind. It was the expected failure. It now also requires `abstaining` one block short of that height, and `signing` at it, although the ledger has moved on.

**Cost.** One more request in each step until the signer has caught up. A freeze of under 10 s is not noticed.

**Tried against it.** Five real signers were frozen for 40 s at height 9, and their deposit feeds were polled every 10 ms. Each first said `signing` again at height 49 or 50, within a second of the thaw.
A second reading saw its test fail with the fix undone. By reading, a freeze in mid-step is noticed too, and a false answer to the request holds the signer back only until a true one.
