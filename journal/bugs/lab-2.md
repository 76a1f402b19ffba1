Status: fixed
Test: go test -C lab ./e2e/lab -count 1 -run '^TestEveryLieIsToldAndDoesNoHarm$'

# The test of every lie failed on a crowded machine, with no harm done

**How it showed.** In two runs beside all the other tiers, with several times more runnable threads than cores, the bridge kept its
promises, but a lying coordinator had no reverted transaction to show for its six seconds.

**Cause.** Each lie has six seconds in which to start a process, send and be included, so the test limits elapsed time, yet it ran beside
everything else. In the first failure the ledgers stood still for seconds. The second was not traced. Its record has only counts: the ledgers made three blocks in five seconds,
and `tamper` sent three offers to Brindle and counted a receipt for none, though honest deliveries were included. That fits offers that each missed their
block and were replaced, and it fits receipts that were missed. By reading, the liar also asked only
once for a receipt, from a node that could be behind the one that had shown its nonce used.

**Fix.** The test is in `TIMED`, and so runs alone. Its scenario and assertions are unchanged. The liar asks again for a receipt.

**Test.** There is no test that fails every time without this.

**Cost.** About a minute of CI.

**Tried against it.** A second reading only read it. The test still runs in CI, with every lie and assertion that it had.
