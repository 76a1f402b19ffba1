Status: fixed
Test: go test ./internal/engine/... ./internal/services/api ./internal/tools/audit -count 1 -run LoadBalancer

# One URL that balances over forked nodes can show a removed release as final

**Found by** an independent review of the withdrawn [rpc-36](rpc-36.md).

**Cause.** A reader asks by number, and then checks that the node holds its head. Behind a balancer the two replies can come from different branches.

**Fix, for recent blocks.** Only a read of the state at a block's hash cannot come from another branch. So with one URL, a reader asks that state whether a reply is of its branch
(`Quorum.Linked`, and `reading/branch.ts` in the SDK). On a mismatch it cannot tell.

| Reader | What it checks |
| --- | --- |
| The Go client, the admin's commands, the audit, `statement --check` | Headers, receipts, logs and the finality tag, also where the tag is ahead of the head |
| The API | A failed transaction's receipt, a statement's blocks, the tag, and the logs of an index that catches up |
| The SDK | The block of an earlier payment, and the tag. A cancellation is final by the state, and not because no recent log shows it |
| The Go client and the API | A transaction without a receipt is `pending` only if its nonce is unused |

**What no reader can check.**

- *A node that stays in the balancer on a branch that was replaced over 256 blocks ago (8,191 with EIP-2935).* The state knows no older hash, and nodes keep no old state.
  Let the balancer serve the blocks up to some height from that node, and the rest from a current one. Every reply is then one that a sound node could give, and only the two headers at the seam do not fit.
  The seam can be at any height, so a reader that skips one header can miss it. The cost would grow with the transfer's age ([rpc-53](rpc-53.md)).
- *A hash for which a lagging node answers both requests with null.* A hash names no sender, nonce or block, so there is nothing to ask the state, and the replies equal those for a hash that never existed.
  To deny neither, a reader would have to read every block. The client's answer says only that the nodes show no such transaction, and to retry with the same reference, which finds the payment by the state.

A second reading confirmed both arguments, and ruled out three more ways. A balancer may split a JSON-RPC batch, so that ties no two replies together. One query of logs
from the old block to the newest is of one branch, but providers limit its range, and it grows with the age. The inbox's cursor proves that an entry was delivered, but not by which transaction.

**Fix, for the rest.** A reader says "cannot tell" of every old block and every unknown hash, unless the URL's owner declares that it is one node, by ending it in `#one-node`.
A fragment needs no new setting in any file or flag, is never sent, and older binaries accept it. The checks of recent blocks stay on, since a declaration can be wrong.
The SDK has the option `oneNode` ([known-4s](known-4s.md)). Two things are still believed, and are true whichever node answers: a block that has the finality tag, and the API's 404, which rests on its index. That a node which is listed alone does not lie is a trust limit, in SECURITY.md.

**Test.** Those of the API, the audit and the tag fail without the fix, as do the SDK's scenes `payment of another branch` and `cancellation that the logs lack`.
`TestALoneLoadBalancerShowsNoReleaseThatWasRemovedLongAgo` was an expected failure, and `TestALoadBalancerThatChoosesByTheHashDeniesNoDeposit` covers the unknown hash.

**Cost.** With one URL, one more request and round trip for each such read of a block that is 2 to 8,191 blocks old, and for a pending transaction. The API charges it to `node_rate`.
The audit, and an index that catches up, make up to two more for each query of logs. A file that lists one URL needs the declaration, or two more URLs, to read old blocks.
