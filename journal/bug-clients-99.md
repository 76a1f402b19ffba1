Status: open
Test: go test ./internal/admin -count 1 -run '^TestAnEarlierExecutionOfATimelockedCallDoesNotPassForThisOne$'

# Through a node that lags, an earlier execution of a timelocked change can pass for this one

**How it shows.** In a second reading of [clients-97](bug-clients-97.md). With a `--max-head-age` of a day, two changes of the guardian are scheduled, and then executed. The first command is run again exactly 4,096 s after its execution,
through a node that has seen neither. It says "done", names the old block, and exits 0, and the second change stands. A second sooner, it does not.

**Cause.** The two transactions differ only in their gas, by the clock's second modulo 4,096. It takes a node that lags by over an hour and passes for current, or clocks that differ, and then happens in one second of 4,096.

**Why it is open.** The random bytes of [clients-98](bug-clients-98.md) were tried. The contracts know a scheduled change by the hash of all its data, and refused the execution.
Random gas would give every such case that chance, however short the lag. A random tip or access list was not built: it would change how every admin's transaction is priced or signed.

**Until then.** Check the block that "done" names, or `admin status` through other nodes.

**Test.** It is expected to fail. It also demands the right answer at 4,095 s, which failed without the extra gas.
