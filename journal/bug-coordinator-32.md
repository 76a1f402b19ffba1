Status: open
Test: go test -C lab ./sim -count 1 -run '^TestPeakIsMintedAtAVeryHighBaseFeeUnderGethsCap$'

# Under geth's fee cap, mints fall behind peak when Brindle's base fee is very high

**How it shows.** At 110 gwei and peak, a mint waited 41 s after 96 s, and the backlog was growing. At 70 gwei the p99 is 12 s. It is what is left of [coordinator-11](bug-coordinator-11.md).

**Cause.** The Minter takes one delivery a block, and a default geth takes no transaction that could cost over 1 ETH.

**Why it is open.** The coordinator allows about 34,000 gas for each mint, and two rises of the base fee. Less of either would move the limit a little, but no fix is possible: at some base fee, 1 ETH does not buy 300 mints.

**Until then.** Raise the node's `--rpc.txfeecap`. A deposit that waits past its deadline is refunded.

**Tried against it.** A further reading ran the same case without the node's cap, and the p99 was 8 s. `TestLateMintsNeedTheirStatedCauses` keeps that run, so the expected failure is the cap's doing. It built no fix.
