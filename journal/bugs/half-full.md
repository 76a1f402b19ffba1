Status: fixed
Test: go test ./internal/chain/txmgr -count 1 -run TestAFeeRisesOnlyWhileThatMayHelp && npx tsx --test sdk/test/fees.test.ts

# A large batch stopped bidding in half-full blocks that it did not fit

**Found by** an independent test of [field-1](field-1.md)'s fix, before any release had it.

**How it showed.** Ashgrove had blocks of 30M gas, of which a crowd used 16.2M at a tip of 2 gwei, and its node suggested 0.01 gwei. `trestle pay` sent 700 rows, with one batch of 14.1M.
It took 145 blocks, and blamed a throttle. It got through only because the rising base fee lifted the bound. With the fix it took 52, as 47ddc915 did. Each is one run, and the base fee was higher in the slow one, which shortened it.

**Cause.** A block counted as having room if it used under three quarters of its gas. But EIP-1559 steers blocks to a half, and a batch of payments can ask for more than is then left.
Such a batch is left out for its place, which money does cure. The bound on the tip stopped that, and only a coordinator shrinks a batch that waits.

**Fix.** A block has room for a transaction only if that transaction's gas limit also fits in what was left. The SDK has the same rule.

**Test.** Both fail without the fix. A coordinator with the fix delivered 1,000 mints in 8 s through blocks that a crowd half filled.

**Cost.** Under a throttle, a transaction that asks for nearly all of a block's gas bids up to `max_fee_gwei` again, if the few others leave too little for it.
