Status: fixed
Test: go test -C lab ./ledger/chain -count 1 -run '^TestTheDeadlineLeavesOutNothingThatFitsABlockOfEthereum$'

# A busy leader split a flood that fitted its block

**How it showed.** `TestFloodsEndBehindAProvidersLimits` failed in CI on an overloaded machine: "2000 transfers did not fit one block".
The flood is three transactions with 42,000,000 gas in all, for a block of 60,000,000. One block took the first two.

**Cause.** The leader stops filling after half a block time by the wall clock, so what fitted depended on how much CPU it got.
That run's logs for the block are lost. With a deadline of 10 ms, the same scenario failed with the same message. The limit on work has no
part in it: these transactions all succeeded, and are too small to be traced.

**Fix.** The deadline ends a block only once it has used 60,000,000 gas, or one transaction's work. A first fix only kept one sender's consecutive
transactions together. In `gateway.toml` on ten cores, the sponsor's burns then used up the deadline, and the delivery missed half of the blocks, which had 35,000,000 gas free.

**Test.** With the deadline already past, a block takes everybody's cheap transactions, and only some costly ones.
Without either fix it took one. The scenario is unchanged, and with the first fix it passed with the deadline of 10 ms.

**Cost.** A starved leader makes late blocks instead of small ones.

**Tried against it.** The test's cases of much gas and much work. A split flood of over 60,000,000 gas still depends on the leader's speed,
and the fault's message now names `block_time`.
