Status: limit
Test: go test -C lab ./sim -count 1 -run '^TestMintsCatchUpOnceALimitNoLongerApplies$'

# Under geth's fee cap, mints fall behind peak when Brindle's base fee is very high

**How it shows.** At 110 gwei and peak, a mint waited 41 s after 96 s, and the backlog was growing. At 70 gwei the p99 is 12 s. It is what is left of [coordinator-11](coordinator-11.md).

**Cause.** The Minter takes one delivery a block, and a default geth takes no transaction that could cost over 1 ETH.

**Why it stayed open.** The coordinator allows about 34,000 gas for each mint, and two rises of the base fee. Less of either would move the limit a little, but no fix is possible: at some base fee, 1 ETH does not buy 300 mints.

Both were then tried, in the test's case of 96 s at 110 gwei, in which 25,200 mints is keeping up. The lower gas was set with `gas_per_entry`, from which the coordinator learns upwards.

| Gas allowed for a mint | Rises of the base fee | Minted, to one holder | To new holders | To each in turn |
|---|---|---|---|---|
| 34,000 | 2 | 15,047 | 15,047 | 15,047 |
| 34,000 | 0 | 18,787 | 18,787 | 18,787 |
| 16,000 | 2 | 25,200 | 15,082 | 18,506 |
| 16,000 | 0 | 25,200 | 20,090 | 22,781 |

A mint to a new holder used 30,300 gas, so 300 of them cost an ether at 110 gwei, before any margin. No coordinator can do better in one transaction.
Less gas would make the test pass, but only because it mints to one holder. It was not kept: by reading, anybody could then have a batch of nearly an ether run out of gas, by depositing to new holders.
With no room for a rise, a batch waits whenever the base fee goes up. At 90 gwei with the defaults, 69 batches also reverted.

**Tried against it.** A further reading ran the same case without the node's cap, and the p99 was 8 s. `TestLateMintsNeedTheirStatedCauses` keeps that run, so the expected failure is the cap's doing. It built no fix.

**What is left is a limit.** Mints are now [priced by simulation](../planning-by-cost.md), which new holders cannot fool, and the case at 110 gwei keeps P5. By calculation, 1 ETH buys too few for peak above about 250 gwei, or 95 gwei if all holders are new. At 150 gwei those had a p99 of 62 s. Raise the node's `--rpc.txfeecap`. The test requires that mints catch up once the fee falls.
