Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestASilentNodeCostsLittleWhen'

# With one node of three down, a replica cannot tell of new transactions after a reorg

**Found by** the outside check, in one of two runs of `rivals`. One validator of each ledger was dead, and both ledgers were reorganised. For 4.5 s, `api-1` answered look-ups of
hashes that its index lacked with a 503.

**Cause.** The two live nodes took the reorg 141 ms apart. In between, the indexer read the logs of block 29, and they differed. (It asks for a delivery's table of recipients by the block's number,
and only the old block 29 had one.) The quorum then gave the third node 4 s to break the tie, though the two agreed again at once. That node's proxy dropped each connection, which is retried, so no reply came.
Meanwhile the index stayed at a lost block, as of which no node could give or deny a receipt. Reads of the head, and reads through `At`, already asked again in such a case. Other reads did not.

**Fix.** While such a read waits, it asks again those nodes that have replied, after 100 ms and then half as often each time. It ends once most answer alike or lack the block.
The slow node's request goes on, so a liar cannot cut it off. Without the fix, the test gives the replica's logged error after the same 4 s.

**Cost.** None while the first nodes to reply agree. Otherwise up to five more requests to each of them in a wait of 4 s.

With the fix, `rivals` kept 36 of 36 checks in one run. That story meets the race only by luck.
