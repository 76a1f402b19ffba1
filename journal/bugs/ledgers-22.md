Status: fixed
Test: go test -C lab ./ledger/pool -count 1 -run '^TestWhatAReorgLeftBehindAGapDoesNotKeepThePoolShut$'

# What reorgs left behind a gap shut the pool for good

**How it showed.** By reading, and then in the test. Senders filled the pool and its reserve with transactions that could run, and
then lost the nonce before them, as to a reorg that drops it. Everything else was refused, a pause too, and since
[ledgers-19](ledgers-19.md) nothing would have ended that.

**Cause.** Transactions behind a gap are held to half of the pool only when they arrive. A reorg makes gaps later.

**Fix.** The pool counts what is behind a gap when it reads a sender's account after a block. Whatever of that exceeds half of the
pool takes no room from a transaction with its sender's next nonce. Nothing is evicted.

**Test.** Before and after a restart. It failed before the fix.

**Cost.** In such a pool a sender can have only one transaction waiting, until the gaps are filled. Further reorgs can strand more,
so a pool can then grow beyond `pool_size`.

**Tried against it.** The pool's and the ledger's tests, under `-race`. A second reading, by reading and by its test, found no stall of
an honest ledger: the count can only admit more.
