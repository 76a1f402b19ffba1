Status: withdrawn
Test: go test ./internal/engine/sending -count 1 -run '^(TestAnOldTransferUnderATagHasABoundedCostOverHTTP|TestAReleaseThatAReorgRemovedIsNotFinalBehindALoadBalancer|TestAReceiptFromAReplacedBlockIsNoDelivery)$'

# Under a tag, an old transfer cannot be told at a bounded cost through a pruned HTTP node

**How it shows.** In a second reading of the fix of [rpc-37](rpc-37.md), with no fault. The status of a deposit 12,000 blocks old took 12,015 requests, without EIP-2935. A month of Brindle would take 2.6 million.
By reading, so does the retry of a paid order, and both do on any ledger for a block from before its confirmations last changed. A new payment is not affected.

**Cause.** The link goes all the way from the head.

**A first attempt.** The client no longer started a walk of over 20,000 headers unasked. It said that it could not tell, and named the timeout with which it would try. With EIP-2935, that was from 28,191 blocks on.

**Why it cannot be fixed.** Take a balancer that gives the blocks up to some height from a node that stopped there on a replaced branch, and the later ones from a current node. Each side is a sound chain, and only the two
headers at the seam do not fit. The seam can be at any height, and a pruned node vouches for nothing over 8,191 back. So a client that leaves out headers can get replies in which it sees nothing that a sound node would not give.
It then either answers both, and is wrong for one, or neither. A delay is allowed, and a wrong answer is not.

- A link of a fixed length with a batch was tried, and gave the wrong answer (rpc-37).
- By reading, one query for logs from the block to `finalized` would tie the two, but providers limit its range, and gateways split it or replace the tag by a number.
- The contracts' state has a lane's running hash, which takes every entry since to check, and names no transaction.
- By reading, no other standard call gives the hashes of two distant blocks in one reply. `eth_feeHistory` gives none, and `BLOCKHASH` reaches 256 back. An `eth_call` at the head sees only the state, in which the contracts keep no hash of a block.
- A sample of the headers, as for a denial, meets one seam only as often as the share of them that it reads. The signers or an API could vouch for the block, but the client believes neither about a transfer.

**Withdrawn.** The claim was a right answer through one URL that serves two branches. By the argument above, it costs a request for every block since the transfer,
so it cannot be kept at a bounded cost. Such a URL now counts as one faulty node: it is outvoted as one of three, and trusted if it is listed alone. The client reads no chain of headers.
It asks once whether the receipt's block is the one that the nodes have at that height.

**Test.** The status of a deposit 21,000 blocks old is final within 15 requests, as is that of one 100 blocks old. A balancer that mixes two branches changes no answer as one of three.
