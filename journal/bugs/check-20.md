Status: open
Test: make check-promises STORIES=rivals

# With one node of three down, a replica cannot tell of new transactions after a reorg

**Found by** the outside check, in one of two runs of `rivals`. One validator of each ledger was dead, and both ledgers were reorganised. For 4.5 s, `api-1` answered some look-ups of
hashes that its index lacked with "its nodes do not answer, or node_rate is spent". Five came after the time that a replica has for a new branch. No node lied yet, and cores were idle.

**Cause.** Not established. Those five took 89 to 187 ms, so the nodes were asked. All were of transactions on Ashgrove, and the replica logged in the same seconds that no more than half of
that ledger's nodes gave the same answer. Probably the two differed about the transaction, and `findUnloggedOn` gave up before they agreed.

**Why it is open.** No fix has been tried, and no test repeats it yet. The judge is unchanged, since one node of three must silence no reader.
