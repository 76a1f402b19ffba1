Status: fixed
Test: go test ./internal/chain/txmgr -count 1 -run 'AFork'

# A reorg across Amsterdam's start stopped the treasury's deposits

**Found by** the review of 0.4.0.

**How it showed.** In `lab/scenarios/fork-reorg.toml`, a reorg of two blocks replaces the last block before the fork. Ashgrove's deposits then stood at 18,970 of 70,214 until
the run ended, and the leader logged "replacement transaction underpriced".

**Cause.** The reorg put batches with Osaka's gas back into the mempool, where no block under Amsterdam could take them. Three faults in `txmgr` kept them there:

1. [fork-1](fork-1.md) replaced such a transaction only if a node had accepted it. A reorg clears that mark. So the account forgot what it had offered, sent a new transaction at the
   market price, and took the refusal for a stranger's transaction. It outbids those after six blocks, one at a time.
2. fork-1 also waited for the node to say that the gas is too low. **geth never says that:** its pool answers "already known" before it checks anything, and takes orphans back unchecked.
   The stand-in checked first, which hid that on geth the fork alone costs three blocks for each pending batch.
3. A new leader knows none of the pending transactions. It replaced one in each block, and there were up to 1,024.

**Fix.** A nonce's record says under which rules its transaction got its gas. At a head with other rules, the transaction is estimated and signed anew, whatever a node says of it.
When a sequence has to replace another program's stuck transaction, it replaces the whole row ahead of its own. The stand-in and the tests' pool now answer as geth does.

**The other senders.** The Go client, the commands and the gateway's sponsor use the same code. The filler plans a transaction anew, with a new estimate, once it has waited a few
blocks, and outbids its own orphans. The coordinator's bumps kept a batch's gas, so it now plans all pending batches anew at the fork. The SDK estimates again at each replacement, which takes three blocks for each of a key's pending transactions.

**Cost.** Every transaction that is pending at the fork is replaced once, for an eighth more fee. A leader that starts behind such a row waits six blocks, and pays for one empty call for each.
