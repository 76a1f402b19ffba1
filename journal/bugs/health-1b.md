Status: open
Test: go test ./internal/services/api -run TestAReplicaThatIsIndexedAfterRoomReturnedSeesNoStall

# An API replica with a new index counts a cap's hold as a stall

**Found by** trying the fix of [health-1](health-1.md). It says `stalled` up to a minute early, if its index was begun after room returned and nothing has delivered the transfer since.

**Cause.** The index has no state of the blocks in which the cap held the transfer.

**Left to try.** Ask the nodes for the state of the last minute's blocks. Counting only from the replica's start would hide a true stall for a minute.
