Status: fixed
Test: make sdk real-release && go test -C lab -tags anvil ./e2e/anvil ./sim -count 1 -run '^(TestABridgeFromInitCarriesADollarLikeUSDT|TestRealChains)$'

# With USDT every SDK burn threw, and on an idle chain a lone burn was never final

**How it showed.** With a token like USDT, every burn through the SDK threw, and a batch failed on a leftover allowance. On a
chain that makes no empty blocks, a lone burn never got its confirmations.

**Cause.** The SDK took a token without `isBlacklisted` for a failed node, and changed an allowance without setting it to zero
first. Nothing made a block on an idle chain.

**Fix.** The SDK takes a revert of `isBlacklisted` for "not blocked", uses an allowance where there is no EIP-3009, and resets it
when the token requires that. A coordinator sends an empty transaction when a transfer needs a block. `trestle deploy` refuses
more than one confirmation on a chain that it sees to be idle.

**Test.** The anvil test sends a dollar like USDT in every way, from Go and the SDK, over a leftover allowance. With the
`isBlacklisted` fix undone, its SDK burn fails. `TestRealChains` has "no blocks while idle" on each ledger: with the empty
transaction undone, all four runs stall for 300 s.

**Cost.** On an idle chain, each confirmation takes 30 s and one empty transaction.

**Tried against it.** A chain that is busy when it is probed passes `deploy` with any confirmations. A lone transfer there is
slow, but becomes final. `TestDeployRefusesWhatCannotWork` covers the refusal.
A second reading ran the anvil test, and found that one failed send hung the SDK on an idle chain ([sdk-7](sdk-7.md)).
