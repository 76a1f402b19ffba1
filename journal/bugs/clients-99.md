Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestAnEarlierExecutionOfATimelockedCallDoesNotPassForThisOne$'

# Through a node that lags, an earlier execution of a timelocked change could pass for this one

**How it showed.** In a second reading of [clients-97](clients-97.md). With a `--max-head-age` of a day, two changes of the guardian are scheduled, and then executed. The first command is run again exactly 4,096 s after its execution,
through a node that has seen neither. It says "done", names the old block, and exits 0, and the second change stands. A second sooner, it does not.

**Cause.** The two transactions differ only in their gas, by the clock's second modulo 4,096. It takes a node that lags by over an hour and passes for current, or clocks that differ, and then happens in one second of 4,096.

**Fix.** A timelocked call's transactions have one random address in their access list, in place of the gas by the clock. That changes the hash and neither the data nor the fees,
so it also holds at `max_fee_gwei`, and replacements are priced as before. `txmgr.Sender` has a field for the list, which nothing else sets.
The random bytes of [clients-98](clients-98.md) would not do: the contracts know a scheduled change by the hash of all its data.

**Test.** That case, which was an expected failure, and the same at 4,095 s.

**Cost.** 2,400 gas for each execution. It is added to the estimate, and the estimate's margin of a quarter must cover a ledger that asks more.

**Tried against it.** The tests of `admin` and `txmgr`, and this one 20 times with `-race`. Their ledger charges nothing for the list, so also these, once each: the test of caps and four drills in `lab/e2e`,
and a repair and a move on anvil (`TestARecoveryAndAMoveOnAnIdleLedger`).
A second reading ran no new case. The test fails without the list. By reading, the empty transactions that fill a gap carry the list too, and have the gas for it.
