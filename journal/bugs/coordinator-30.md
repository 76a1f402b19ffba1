Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestARivalThatDeliversOnlyToBeatTheCoordinatorsDoesNotSlowTheMinter$'

# A rival that delivered only to beat the coordinators held the Minter below peak

**How it showed.** A stranger outbid each of the coordinators' batches with a copy, and sent nothing else. At peak the remittances' p99 was 38 s after 200 s, and 48 s at e7ea31b after 240 s. With the worst delivery in place of a copy, it was 54 s.

**Cause.** A coordinator stepped down after losing a few blocks in a row, also to a rival on probation. The Minter then stood idle for five blocks, until it took over again.

**Fix.** For 64 blocks after a rival has won a race and then missed a deadline, a coordinator does not step down for a lost block of the Minter while there is a backlog.

**Test.** Both rivals, which failed before. The p99 is 13 s and 21 s.

**Cost.** In those blocks a coordinator pays for each batch that loses. Two distant honest coordinators that fall behind can distrust each other, and had up to 30% more reverts.

**Tried against it.** Its author ran it from 200 to 1,200 ms away, where it is not enough. That is [coordinator-31](coordinator-31.md).
A second reading ran a rival that takes the coordinators' blocks for lane 0 alone, at three rates. With near coordinators no wait exceeded 19 s. By reading, distrust only keeps a coordinator active, and so can cost only gas.
