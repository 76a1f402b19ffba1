Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestTheTipStaysLevelInBlocksThatAreFarTooSmall$'

# While blocks were far too small for the traffic, two coordinators outbid each other

**How it showed.** In a model whose blocks hold 42% or 58% of the releases, the tip reaches `max_fee_gwei`, or over a quarter of it, within 80 blocks. It did so before the fix of [coordinator-15](coordinator-15.md) too. Delivery goes on.

**Cause.** A coordinator gives way only to a rival that does half of the work. It outbids one that does less, since a stranger could otherwise hold it off with a token delivery. Here its twin does less although it fills the block.

**Fix.** It also gives way to a rival whose deliveries, at `gas_per_entry`, come to three quarters of the gas that the block used. A stranger who fills a block with anything else does not qualify.

**Test.** It was an expected failure, and passes.

**Cost.** None was measured. By reading, where payouts cost far less than `gas_per_entry`, a rival qualifies with a smaller part of the block, and is then matched instead of outbid.

**Tried against it.** Twins and slow rivals in blocks that hold 35% to 58% of the traffic, at three distances, for 20 or 40 blocks. The tip stayed under 4.7 gwei, where it had reached 500, and they delivered as much or more.
Four runs of 100 blocks ended under 2.5 gwei. For these the model sent a group in one round trip. If each transaction takes its own, twins 500 ms away fall behind the blocks, and their tips still rose to 83 gwei, against 500.
A stranger who fills blocks while delivering a third of the traffic is outbid just as before.

An earlier rule was dropped: giving way to any rival that delivers 16 entries in a second full block let a stranger hold releases to an eighth of the traffic.

In a second reading the test failed without the fix. But the fix had caused [coordinator-50](coordinator-50.md), so deliveries are now priced at their measured gas. Distant twins are open as [coordinator-54](coordinator-54.md).
