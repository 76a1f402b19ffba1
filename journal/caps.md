# Caps: 25 hourly buckets, and a burst bucket

**Problem.** P4 says that three stolen keys move no more than the daily cap. "Daily" has to mean any 24 hours,
since a thief picks the moment.

| Algorithm | Used by | Most in 24 hours, for a cap of L |
| --- | --- | --- |
| Calendar day or fixed epoch | Axelar | 2L, a minute either side of midnight |
| Token bucket, refilled in a day | NTT, Hyperlane, xERC20 | 2L: the bucket, and its refill |
| 24 hourly buckets | Sui | 2L, just over 23 hours apart |
| Exact sliding window | Wormhole's governor, off chain | L, with storage for every delivery |
| **25 hourly buckets** | | L. Honest users wait up to an hour longer for room |

These follow from the definitions; the invariant tests check ours against an exact window, and fail with 24 buckets.

Summing 25 slots would cost 52,500 gas a delivery. The contract keeps a running total instead, and subtracts the
buckets that have left the window since it was last touched.

**Everything consumed is charged**, also skips and debts. Otherwise three keys could forge expired deposits without
limit and collect the refunds, which honest signers would attest. The one exception is an entry that a repair
has marked void: it moves nothing, and only a timelocked repair can make one.

**The burst bucket** exists because a daily cap alone can be taken in one block, before any monitor has seen it.
Changing a cap first settles the bucket at the old rate and keeps what was spent. In CCIP, reconfiguring refills it.

## What abuse costs

The caps are gross, so an attacker with honest round trips can spend them. With 40,000,000 of its own, in
lane 0, a round trip takes about two minutes and 40,000 transfers each way. Spending a daily cap of 2,000,000,000
takes 50 such trips: 2,000,000 deposits at about 62,000 gas and as many burns at 55,000, less when batched. In
lane 2 it takes only 7,200 of each, but stops at nine tenths, and remittances keep the rest. The attacker risks
nothing but gas, so where gas is cheap the defence is the fee: at f a transfer, the last tenth costs 400,000 f.
Dust is bounded the same way. Filling the Minter's slot takes 2,450 deposits a second, each of at least the minimum.
