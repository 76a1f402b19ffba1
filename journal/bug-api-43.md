Status: fixed
Test: go test ./internal/api -count 1 -run '^TestAWaitBeginsWhenTheTagMovesOnAnIdleChain$'

# On a source that idles, a transfer was `stalled` the moment that it became final

**How it showed.** In a further reading of the health. The tag reached a deposit 15 minutes after the source's last block. A second later the health was `stalled`, with a wait of 902 s.
By reading, the latencies and `expected_at` counted from the same wrong time.

**Cause.** A transfer became final at the time of the first block that saw the tag there, though the tag can move long after that block was made.

**Fix.** When the tag moves without a block, the index notes the last time at which it had not. A wait counts from then. A later move does not start an earlier transfer's wait again.

**Test.** Two moves, and the wait after each. It failed without the fix.

**Cost.** None.

**Tried against it.** By reading, the notes are in memory, and no node says when its tag moved. So a replica that starts, or gets its nodes back, between a move and the delivery
counts from too early, and can say `stalled` for those seconds. To count from its start would say `ok` of a transfer that is stuck.
