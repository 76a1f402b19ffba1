Status: open
Test: go test ./client -count 1 -run '^(TestALoneLoadBalancerShowsNoRemovedRelease|TestALoneLoadBalancerShowsNoReleaseThatWasRemovedLongAgo)$'

# One URL that balances over forked nodes can show a removed release as final

**Found by** an independent review of the withdrawn [rpc-36](rpc-36.md).

**Cause.** A reader asks by number, and then checks that the node holds its head. Behind a balancer the two replies can come from different branches.

**The part that is fixed.** With one URL, the Go client and the admin's commands ask the state of their own head for the hash of the block that a header, a receipt, a tag or the last of some logs names (`Quorum.Linked`).
That is one `eth_call` at the head's hash, which a node of another branch cannot answer. It reaches 256 blocks back, or 8,191 with EIP-2935. On a mismatch the reader cannot tell.

**What stays open.**

- A node that has stayed on a replaced branch for longer than that, and is still in the balancer. [rpc-53](rpc-53.md) shows that no bounded number of requests rules it out.
- A balancer that sends the request for a receipt to a node that lags still gives "the nodes show no transaction". A reply of null names no block.
- The SDK's reads, the audit, and the API's look-ups of failed transactions are not linked.

**Test.** The first fails without the fix. It checks the request that an admin's wait makes, and not the command. The second is expected to fail: the release is 300 blocks old, on a ledger without EIP-2935.

**Cost.** With one URL, one more request and round trip for each such read of a block that is 2 to 8,191 blocks old.
