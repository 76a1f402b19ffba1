Status: limit
Test: none

# A wallet's `cancel deposit` waits for its pending transactions on Brindle

**Found by** an independent test of the fixes to the clients. While Brindle stalled, the command timed out with "an instant payment may". 530cbd75 exits 0.

**Why it stays.** One of those transactions may be a gateway's first batch, which can pay that text ([desk-7](desk-7.md)). The answer is true, names its cause, and ends with the stall.
