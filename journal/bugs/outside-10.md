Status: fixed
Test: go test ./internal/chain/txmgr -count 1 -run '^TestFeesFollowTheBaseFeeWithinTheNodesCap$' && make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKGetsPastWhateverBlocksItsKey$/^large_batch_under_a_fee_cap$'

# Under a node's fee cap, a payment waits behind a stuck batch that it could speed up

**How it showed.** It broke K12. A run leaves a batch in the mempool, and the base fee outgrows it. Every later payment of the account then waits until the fee falls,
although the node shows its pool, and its cap would let the batch pay the base fee. Nothing is paid twice.

**Cause.** `speedUp`, in client/stuck.go and in sdk/src/stuck.ts, offers twice the base fee, and ignores the node's refusal. Only a call's own transaction is lowered to fit the cap.
By reading, the SDK gets through if its own transaction was capped too, as when it retries the same batch.

**Fix.** When the cap refuses a replacement, both offer less at once. Go takes the cap that the node states, or else a quarter less, up to four times. The SDK halves the room above the base fee, up to three times.

**Test.** A batch of 14,200,000 gas offers 20 gwei, the base fee is 50, and geth's cap allows 70. Both tests were expected failures, and pass.

**Cost.** A few more signatures for each replacement. A batch for which the cap does not cover the base fee still waits, since no node would take it. The SDK needs an eighth more than the base fee.

**Tried against it.** By its author: the other tests of stuck transactions, in which a stranger's call, a cancelled one and an invented one are still left alone.
A second reading allowed one offer only, in Go and in the SDK, and both tests failed. By reading, every offer has the old nonce, recipient, value and data, so none can pay twice or cancel anything.
On real processes, the command and the SDK were still waiting after 80 s and 50 s at 7e2611e, and got through within 14 s at 1edb587.
