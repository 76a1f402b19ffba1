Status: fixed
Test: go test ./internal/chain/txmgr -count 1 -run '^TestAnotherProgramsTransactionIsReplacedOnlyIfItIsStuckAndThatIsAllowed$' && go test -C lab -tags anvil ./e2e/anvil -count 1 -run '^TestARetryGetsPastAStuckPaymentOnlyWithReplacePending$'

# A retry waits behind the stuck transaction of an earlier run

**How it showed.** A run sends a payment and is stopped, and the base fee then more than doubles. The retry took the next nonce and raised
only its own fee, so it waited until the fee fell or the pool dropped the first. Nothing is paid twice.

**Cause.** The client kept no state, and standard JSON-RPC cannot show which transaction holds a nonce.

**First fix.** The client read the mempool by three methods and remembered its hashes on disk, so that it could send the earlier call again with a higher fee.
That left a stall wherever the pool was hidden and the hash lost, and it caused [clients-20](clients-20.md), [clients-21](clients-21.md), [clients-25](clients-25.md) and [clients-55](clients-55.md) to [clients-58](clients-58.md).

**What cannot be done.** No client can get past its own stuck transaction and always spare a stranger's. Take two pools, in which the nonce is held by an earlier
run's payment and by a wallet's transfer, with the same gas and fees. The account's nonces and balance are the same in both, and so is the answer to any
replacement. The pending block has neither, since neither can pay the base fee. A subscription shows only what arrives later. Every other standard
call needs the hash, which depends on the earlier run's order, time, gas and fees. So whatever gets past the first also cancels the second. That claim is withdrawn.

**Fix.** The key's owner decides. The Go client, and a command with `--replace-pending`, replace whatever has held the first free nonce for six blocks
with an empty transaction. A command without the flag names the nonce and the flag. That works on every node, from every machine, with nothing stored.

**Test.** The first has a ledger that shows no mempool. The second runs the command against geth without its `txpool` methods, with no hash left by the earlier run, which is the case that stayed stuck.

**Ways without state that were weighed, and not built.** A mark in a transaction's fee, read back from geth's overdraft error, would work on one kind of node. Rounding gas, fees and expiry
so that a retry can guess the hash takes hundreds of signatures. A first offer of `max_fee_gwei` would need that balance for every pending payment, and its tip could never be raised.
