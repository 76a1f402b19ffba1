Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestAWait(BeginsWhenTheTagMovesOnAnIdleChain|OfUnknownLengthIsNeitherOKNorAStall)$'

# On a source that idles, a transfer was `stalled` the moment that it became final

**How it showed.** In a further reading of the health. The tag reached a deposit 15 minutes after the source's last block. A second later the health was `stalled`, with a wait of 902 s.
By reading, the latencies and `expected_at` counted from the same wrong time.

**Cause.** A transfer became final at the time of the first block that saw the tag there, though the tag can move long after that block was made.

**Fix.** When the tag moves without a block, the index notes the last time at which it had not. A wait counts from then. A later move does not start an earlier transfer's wait again.
No node says when its tag moved. So if the replica sees a move only after a start, or a gap of over 5 s, it counts from that sight for a minute. Its health is `degraded` with the reason `stale` while the transfer may have waited 30 s.

**Test.** Two moves, and the wait after each. A move that the replica missed: with a new index, on an idle source, and with a block since. Both tests failed without their part of the fix.

**Cost.** Under a tag, a replica that starts during a stall calls it `degraded` for its first minute. One that starts while transfers are being delivered is `degraded` until they have been.

**Tried against it.** The first version had only the notes, and still said `stalled` after a start or a gap. By reading, `oldest_waiting_s` of a transfer that became final unseen is an estimate, which can be off by the length of the gap, or by the tag's lag.
A second reading saw its test fail with the fix undone, and found the old bug after a loss of the database ([api-51](api-51.md)).
