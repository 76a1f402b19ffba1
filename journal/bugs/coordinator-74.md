Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestAMedianTipIsNotAwaitedForAWholeBlock$'

# A node that hung on `eth_feeHistory` held up the reading of each full block

**How it showed.** Where no other node gave the median tip, the request outlasted a block of Ashgrove. Since [coordinator-63](coordinator-63.md) a coordinator takes up a full head only when that request has ended,
so by reading it saw each one 15 s late.

**Cause.** The request had the usual time limit, although the coordinator can do without its answer.

**Fix.** It gets 3 s.

**Test.** A lone node that never answers it. The test fails without the fix.

**Cost.** A node that needs longer counts as one that lacks the method. The fee then rises only by half with each lost block.

**Tried against it.** Only the package's tests.
