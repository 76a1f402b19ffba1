Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestTheLargestTransferGoesThroughUnderTheLeastBurstCap$'

# Under a small burst cap, the largest transfer was never delivered

**How it showed.** Under a burst cap of 277,778, a burn of 250,000 and the one behind it waited for as long as every block had a remittance.

**Cause.** That transfer fits only a full bucket. The inbox serves the lower lanes first, and their batches were first in the mempool too.

**Fix.** When a transfer fits the next block only before the lower lanes, the coordinator opens the block with it alone. At the Vault it replaces its batches in flight, and asks for one entry.
At the Minter it presents an older checkpoint, which asks nothing of the other lanes. A lane gets this at most every other block, and not while lane 0 alone has more than the caps allow.

**Test.** Both ends, two refill times, near and distant nodes, and traffic in lane 0 or lane 1. Before the fix, the transfer was never delivered in 12 of the 16 cases. Now it
is within P5. `lab/scenarios/least-burst.toml` is the case on real processes: all four such burns were out within 147 s, at the pace of the refill, against 496 s.

**Cost.** In that block, lane 0 has only its tenth of the bucket, or at the Minter waits for the next. Replaced batches pay an eighth more.

**What it does not change.** The daily cap is shared in the same way, and no order of deliveries frees it. That is [contracts-10](contracts-10.md).

**Tried against it.** A second reading ran six mixes of large transfers beside peak, at both ends and under three burst caps, with and without the opening. At the Minter it took too many blocks from lane 0, which is fixed as
[coordinator-17](coordinator-17.md). At the Vault under the least cap, with both large lanes overloaded, the remittances' p99 was 28 s, against 15 to 24 s without it, and up to 110 batches reverted in 13 blocks, against 48.
