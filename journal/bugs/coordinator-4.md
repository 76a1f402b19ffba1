Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^Test(OneBadNodeOfThree|AnEagerQuorumKeepsPace|SendingGoesToAll)'

# One bad node of three stopped delivery

**How it showed.** The node that announced blocks first kept transactions to itself, claimed to be two blocks ahead, or hung on
reads. The first two stopped delivery, and the third gave releases a p99 of 59 s.

**Cause.** A transaction went only to the first node that accepted it. The greatest height always won, even after a rotation. A
node that lost every hedge stayed first.

**Fix.** A transaction that one node accepts is sent to all. A node is asked last for 30 s when it is overtaken, times out, cannot
answer for its own head, or refuses a transaction. A height that most nodes are two short of is passed over. Neither applies
unless another node is within a block or 3 s, so a node that really lags is never preferred.

**Test.** The three tests failed with the fix undone. The original cases are `TestOneBadNode…` in `lab/e2e`, and pass; the one
that measures the p99 needs `TRESTLE_SCALE=full`, and gave under a second.

**Cost.** Each node receives every transaction. A service may follow a node whose next block is up to 3 s overdue. A call that truly
reverts, as for a flag that the dollar lacks, moves a service on to its next node.

**Tried against it.** A node that answers "already known" or "insufficient funds" to everything, two listed nodes, and two honest
nodes that are 40 s behind the third.
A second reading found three more ways for one node to lead, each now fixed and with a test that failed before. Between 12 s blocks
the sound nodes seemed over 3 s old, so they now keep up until their next block is overdue. Sound nodes that were benched for a used
nonce could not replace it, so the one benched longest ago now does. And it escaped the bench by announcing a new head before a read
failed, or by reverting every call, so the node that gave a head is remembered.

A node that misstated state still stopped delivery, until [rpc-4](rpc-4.md) was fixed. A further reading ran the ranking for ten simulated
minutes with frozen and lagging nodes and random benching, at both block times: the head was never more than a block and 3 s late. A node that is
always a block behind does lead while the others are benched, so the head can step back by one.
The copies that `Send` hands to other nodes were read against the client's "not sent": they go out only once a node has accepted the
transaction, and the client records its hash before it sends.

With these fixes the three original cases passed again, the p99 included. CI runs only the quick test of that case, because it takes three minutes.

**Since then.** No node is ranked first. `ethrpc.Quorum` asks them all, and takes the answer of most ([answers.md](../answers.md)).
