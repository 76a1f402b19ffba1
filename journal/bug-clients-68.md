Status: open
Test: go test ./client -count 1 -run '^TestAQuestionKeepsToASecondReadingOfTheHeads$'

# A busy client's question chases the signers' latest heads

**How it shows.** In a second reading of [clients-73](bug-clients-73.md), whose fix leaves it and did not cause it. No block reaches the heads that a question first heard, as when one signer overstates while two are down.
Other questions of the same client keep asking the signers, and the nodes are a block behind the latest reading. The later questions are answered, and the first is not. It only delays.

**Cause.** A question keeps to its first reading, but compares with whichever later one is the newest. It keeps that only once a block has reached it.

**Not fixed.** It would have to keep a later reading for 10 s before it takes the next. That was not tried. A new question is not held up.

**Test.** It is expected to fail.
