Status: fixed
Test: go test ./internal/services/gateway/store -count 1 -run 'NoFlippedBit'

# One flipped bit in the gateway's database paid another address

**How it showed.** An independent test of the runbooks flipped a bit of a queued payment's recipient. An address one bit away got the 700.

**Cause.** Neither the rows nor the databases' pages had checksums.

**Fix.** Payments, batches, pages, events and the books are stored with a CRC-32C. Nothing is paid from a row that fails it, and `/readyz` says so. Rows that 530cbd75 wrote, the state, the indexes and pruned keys had none, which is [run-9b](run-9b.md).

**Test.** It flips every bit of a payment, and fails without the checksum. In the original case the other address now gets nothing.

**Cost.** Five bytes a row. A damaged payment stops its queue until a restore. In three alternating runs of `BenchmarkLoad/sqlite-3000` on a busy machine, a payment took 187 to 203 µs of CPU at 530cbd75,
and 228 to 237 µs with this and the store's other fixes of the time, and 300 bytes in place of 295.
