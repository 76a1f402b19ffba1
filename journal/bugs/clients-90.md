Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestACallIsReportedAfterAnOutageThoughItsFirstBlockIsReplacedAndPruned$'

# After an outage, the search for an admin's call never ended

**How it showed.** In a second reading of [clients-66](clients-66.md), whose fix caused it. Another command took the call's nonce, and the node was out of reach for 60 blocks. It then listed two blocks a second.
The call was still unsent after five minutes if one request in 40 failed, or if the node kept only 16 states. By reading, that can hold up any call of a recovery but a pause or a cancellation, until the command is run again.

**Cause.** Each search began at the newest block, and read all of them again. One that succeeded had taken so long that its tip's state was gone, and the estimate failed. So each try was longer than the last.

**Fix.** The call remembers, by hash, the blocks that list none of its transactions.

**Test.** Those two cases, which failed without the fix.

**Cost.** Two hashes in memory for each block. The first search is still one request after another, and the nodes must list blocks faster than the ledger makes them.

**Tried against it.** The tests of clients-66, and a reorg of the block at which the call was sent, which found [clients-92](clients-92.md).
In a second reading, both cases failed with the fix taken out. By reading, what is remembered holds through reorgs, since it is by hash, but only for transactions that the call knows of. That found [clients-94](clients-94.md).

**Since then.** No command searches blocks. A call keeps one nonce, and ends with its receipt or with "cannot tell" ([admin-sending](../admin-sending.md)).
