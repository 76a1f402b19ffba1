Status: fixed
Test: go test -C lab ./ledger/replica -count 1 -run '^TestOrphansOutliveTheFreezer$'

# Orphans were deleted after 90,000 blocks

**How it showed.** An old orphan had no header and no receipts, so `eth_call` on it failed and the checker's feed would have
waited for ever.

**Cause.** go-ethereum's freezer deletes side chains, and cannot be turned off.

**Fix.** Each orphan is copied to a key of the ledger's own, and written back once the freezer has deleted it. Its state was never
deleted.

**Test.** It wakes the freezer by marking a block as finalized, since 90,000 blocks take minutes. It failed with the copy taken
out.

**Cost.** Orphans are stored twice. One is missing for up to a second when the freezer passes it.

**Tried against it.** The original case, with 90,010 real blocks, now passes.
A second reading only ran the test.
A further reading ran it with 65 orphans on three branches, most of them beyond the frozen blocks. All could be read.
