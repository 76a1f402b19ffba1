Status: open
Test: go test ./client -count 1 -run '^TestAStuckBatchIsSpedUpWithinTheNodesFeeCap$' && make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKSpeedsUpAStuckBatchWithinTheNodesFeeCap$'

# Under a node's fee cap, a payment waits behind a stuck batch that it could speed up

**How it shows.** It breaks K12. A run leaves a batch in the mempool, and the base fee outgrows it. Every later payment of the account then waits until the fee falls,
although the node shows its pool, and its cap would let the batch pay the base fee. Nothing is paid twice.

**Cause.** `speedUp`, in client/stuck.go and in sdk/src/stuck.ts, offers twice the base fee, and ignores the node's refusal. Only a call's own transaction is lowered to fit the cap.
By reading, the SDK gets through if its own transaction was capped too, as when it retries the same batch.

**Why it is open.** No fix has been tried. One to try: lower the replacement's fee as the call's own is lowered.

**Until then.** Speed up or cancel the nonce that the error names, or raise the node's `--rpc.txfeecap`.

**Test.** A batch of 14,200,000 gas offers 20 gwei, the base fee is 50, and geth's cap allows 70. Both tests are expected to fail.
