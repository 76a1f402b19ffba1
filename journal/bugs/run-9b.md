Status: fixed
Test: go test ./internal/services/gateway/store ./internal/plumbing/database -count 1 -run 'RepeatsAPayment|ComesBackIsNotPaid|RowIsHidden|Damage|Checks|CheckedFile'

# One flipped bit in an index paid a key twice

**Found by** an audit of [run-9](run-9.md), on the real programs. A repeat of 300 dollars paid 600, while `/readyz` and the doctor passed.

**Cause.** Only rows had checksums, and a row that an index no longer leads to is never read.

**Fix.** SQLite's pages have checksums. PostgreSQL has a second record of each key. A replica that meets damage marks the database, which stops all replicas. [The journal](../damaged-pages.md) has the options.

**Test.** They flip bits in indexes and put zeros in pages, on both databases and in a file that 47ddc915 wrote, and fail without the fix. The original case now gets 503 and pays 300.

**Limits.** On PostgreSQL without `data_checksums`, damage that repeats no key can go unnoticed, and the doctor says so. Keys that 47ddc915 stored there have their second record only once the copy in the background has reached them,
and those that are known only by the 32-bit tags of 530cbd75 get none. A backup by `sqlite3` has no checksums; one by `trestle gateway backup` does. No checksum shows a disk that returns an older version of a page, but [the second record](warder-5.md) does for a key.
