Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^(TestANodeThatInventsStateStopsNoDelivery|TestNoLieOfOneNodeStopsADelivery)$'

# One node of three that misstated state stopped a coordinator

**How it showed.** In a second reading of [coordinator-4](coordinator-4.md). The node that had each block first gave a false nonce for the
coordinator's account. After 30 s a signed deposit still waited, although the other two nodes were sound. A false status, base fee, estimate or fee cap did the same.

**Cause.** Each ledger was read from one node, which was benched only when a request failed.

**Fix.** `ethrpc.Checked` still answers from one node, so nothing waits for a vote and one good node is enough. It then puts the same question to the others, once they have the block.
A node that is contradicted, and confirmed by none, is asked last for ten minutes. The relayer then forgets everything, as at a restart, because a lie can teach it a gas price, a tip or a
deadline that would outlast the liar. A node that is down, refuses or lags has no say. Where it is one node against one, they lead in turns. The tip is the nodes' median, and a refused
transaction is put to a vote. Moving on whenever nothing is delivered would not have done: a liar can report deliveries.

A signer takes exactly one node of a ledger, its operator's own, and SECURITY.md says what follows if that one lies. So does a monitor, unless it lists three and takes their vote ([monitor-12](monitor-12.md)).

**Test.** The original case, and four more lies on a network. With the check taken out of the service, all failed but the reverting estimate, which a sound node can answer by chance. `checked_test.go` in `internal/chain/ethrpc` has invented blocks, one node against one,
a node that accepts every transaction, false tips, and a lone good node beside others that are down, refuse or lag.

**Cost.** Each of a coordinator's nodes now gets its calls of state, about three for each block, though not its queries of logs. A liar delays delivery by 2 to 15 s every ten minutes, and the batch that was
planned on its lie may revert or overpay. A sound node whose block a reorg replaces before any other has it is doubted in the same way. A refusal takes one more round trip.

**Tried against it.** The cases of the tests. With one liar and one node down, the good node leads only half of the time, which is too little for peak.
A second reading filed that as [rpc-20](rpc-20.md). It only read the verdicts under reorgs and lag, and found no false one but that named above. It ran their cost: in a model at peak, a relayer that starts afresh every 13 s
delivers mints within 9 s and releases within 20 s.
Run alone without the check, the case of the reverting estimate failed three times of three.
A third ran the verdicts. Three sound nodes, up to 40 s apart, served 1 s blocks for two minutes in each of 24 runs, half of them with 23 reorgs, and keeping or forgetting the replaced blocks. None was doubted.

**Since then.** `ethrpc.Quorum` has replaced `ethrpc.Checked`. The nodes vote before the answer, so one liar of three teaches the coordinator nothing, unless both others are over 100 ms slower ([answers.md](../answers.md)).
