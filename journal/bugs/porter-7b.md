Status: open
Test: go test ./client -run TestNineLargeDepositsThatFitKeepOutNoSmallOne

# Eight or more large deposits that fit, ahead of one that does not, have small ones refused

**Found by** a second reading of the fix of [porter-7](porter-7.md), and shown by this test. The refusal says that 5 dollars would wait a day. It ends once those that fit have been minted, and nothing is sent.

**Cause.** A check reads at most eight transfers of a lane. If all fit, it takes the lane to spend all of its room.

**Tried.** Reading twelve passes this test, and only moves the bound. Reading all of them makes a check's cost grow with the backlog.

**Left to try.** Refuse with "cannot tell" where the answer rests on transfers that were not read.
