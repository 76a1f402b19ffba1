Status: fixed
Test: go test ./internal/services/api -run 'TestAReplicaThatIsIndexed|TestAReplicaThatMissedTheReturnOfRoom'

# An API replica with a new index counted a cap's hold as a stall

**Found by** trying the fix of [health-1](health-1.md). It said `stalled` up to a minute early, if its index was begun after room returned. So did a running replica that had been cut off when room returned.

**Cause.** Health took blocks whose state the index lacks for blocks in which the transfer fitted.

**Fix.** A wait counts from the end of the last gap in which a cap may have held the lane. The states around a gap, and the deliveries in it, usually rule that out.
Where the gap decides whether a transfer is late or stalled, the reason is `stale`. A catch-up also reads the state of 64 blocks ago, so a new index still reports a true stall at once.

**Test.** Two fail without the fix, and the third without that read.

**Cost.** One more step in a catch-up of over 72 blocks. A true stall is `stale` for up to a minute after a gap in which the caps were nearly spent, or in a new index of a ledger whose 64 blocks take under a minute.
