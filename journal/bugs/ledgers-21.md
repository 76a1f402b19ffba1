Status: fixed
Test: go test -C lab ./ledger/replica -count 1 -run '^TestTransactionsThatCannotRunDoNotUseUpABlocksTime$'

# Two accounts kept every transaction out of a ledger's blocks, for nothing

**How it showed.** By reading, and then on a replica with the default pool. Two accounts sent 100,000 transactions behind a missing
nonce, at 100 gwei. A transaction at 10 gwei entered the pool, and was left out of each of three drafts of 500 ms. A pause could have
been kept out like that, and since [ledgers-19](ledgers-19.md) for good.

**Cause.** The leader tried them all, the highest tip first, and its time was up before it came to one that could run.

**Fix.** Only transactions that go into the block use up its time. Once a sender's nonce is too high, its others are passed over.

**Test.** The same with 10,000 failures and 1 ms. It failed before the fix.

**Cost.** A block is late by the time that the failures take. On a busy machine that was under 0.1 s in the case above, and 3 to 4 s
for every block with 100,000 funded accounts that each have one transaction behind a gap.

**Tried against it.** Those two cases, in which the transaction that could run is now in every draft, and the ledger's tests under
`-race`. A second reading, by reading and by its test, found no stall of an honest ledger: a pool and a reorg both give each
sender's transactions in order of nonce, so none that could run is passed over.
