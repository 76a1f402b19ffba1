Status: fixed
Test: make check-promises STORIES="theft debts slips"

# The outside check blames a replica that cannot yet tell a forgery from lag

**Found by** the outside check. In each of three stories, one to three questions got a 503 within 11 s of a forgery.

**Cause.** The judge. Until both ends are paused, or the displaced entry is confirmed, a forgery looks like lag, and [the manual](../../docs/reference/stages.md#held-or-cannot-tell) says that readers cannot tell.
The judge had learned that rule only for honest lag. A replica also holds back a block that does not fit for up to 8 s, so it meets the forgery and the pause that much later.
In `debts` its Brindle ran ahead of the block of Ashgrove that it held back, and one 503 was for a sound lane.

**Fix.** The judge excuses that one message, for the forged lane, while the blocks leave the doubt and for a replica's 8 s. Another lane is excused only of a replica, within 8 s of a forgery.
`theft` has a new planted lie: the same 503 in the middle of the pause. The three records then pass, without being played again.

A second reader had the excuse narrowed to transfers that the reader had not called final. [checks-19](checks-19.md) narrows it further.
