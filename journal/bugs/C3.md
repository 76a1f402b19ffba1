Status: fixed
Test: go test ./internal/services/signer ./internal/services/coordinator -count 1 -run '^Test(ScaleAWipedSignerBehindABacklog|ScaleOneCappedTransferWaitsWhileLaneZeroFlows|ScaleABacklogDrainsInBoundedMemory|ScaleMemoryIsFlatWhileOneCappedTransferWaits|IdleLanesDoNotKeepARestartedSignerBehind)$'

# Behind a long backlog, or two idle lanes, a restarted service never caught up (also signer-8)

**How it showed.** If reading back a backlog, or searching idle lanes, took longer than 96 blocks, the work was thrown away and
begun again. One capped transfer kept every lane's entries in memory.

**Cause.** Services mirrored the whole outbox from the destination's cursor, and dropped the mirror after a gap.

**Fix.** The mirror is gone. Height checkpoints come from the contract's state, entries are read by number in bounded pages, and a
search keeps its progress from step to step.

**Test.** The tests let the ledger go on while the service reads. The fix cannot be undone, since it replaced the follower; the
original forms of the tests of the backlog and of idle lanes failed at 7c56a28.

**Cost.** A feed has a second kind of checkpoint.

**Tried against it.** Two lanes idle for 170,000 blocks, with two new blocks for every query of logs.
A second reading ran the tests, and added one for a backlog of more heights than a signer serves ([outside-2](outside-2.md)).
