# Releases after a reorg of Ashgrove

**Problem.** With version 1, all 16 batches in the block after a 6-block reorg at peak reverted, and the p99 of releases was 31.1 s. The coordinators logged
"a node may be lying" and "raise max_tx_gas", and neither was so.

The simulation and short runs of `full-reorg` showed four separate causes.

| Cause | Change | With it | Without it |
| --- | --- | --- | --- |
| A new plan needs fewer nonces than the orphaned batches had. The rest come back from the mempool behind it | The sender keeps the fees of its last 1,024 included calls. It outbids orphans at the first try, and puts empty transactions in place of those left over | No batch reverts | 2 to 5 revert, in six simulated reorgs |
| A node suggests a tip from the cheapest transactions, so releases go last, and the reorg's transactions fill the next blocks | Three heads count as full, and releases offer an eighth above their median | Every block had releases | The second block had none |
| A node refused a batch, and then took a smaller one. That size stood until the next block, and then only doubled | The full size is tried once more | 200 releases go in 2 batches | 5 in the test. On a saturated machine, 13,000 went 2 to 13 at a time |
| Nodes that were on different branches were said to lie, and the coordinator forgot its pending batches | The log tells branches from a contradiction about one block, and the sender's own calls outlast the reset | They are replaced or cancelled | "replacement transaction underpriced" |

The third cause was inferred from the batches' gas limits, since the log lacks the refusal's words. "raise max_tx_gas" did not show again, before or after these changes.

## On real processes

Each run has 140 s of peak in single transfers on 10 cores, with a reorg of 6 blocks. Another network used about one of those cores.

| Build | Reorg at | Worst minute of releases | Longest gap between blocks |
| --- | --- | --- | --- |
| All changes but the second | 90 s | 28.5 s | 23.2 s |
| All | 90 s | 22.9 s | 22.1 s |
| All, another seed | 88 s | 20.5 s | 16.5 s |

The last two also had the stand-in's path database, so the gain is not the coordinator's alone. In all three, the coordinator logged no revert. The first wasted 1.0% of the gas on reverts, which were not traced and may be users'. What is left is the time that the ledger's leader takes to
execute the new branch. A run before any change shared its cores with two others by accident. Its ledger made no block for 40 s, so its latency says nothing, but its logs showed the last two causes.

## What did not work

- **Sending the orphans again unchanged.** Not built. Seven blocks of peak are worth 17,000,000, and the burst cap lets one block pay 12,000,000, so a deep reorg needs a new plan anyway.
- **Cancelling whatever any new plan leaves over.** Each cancellation adds an eighth to that nonce's price. Two coordinators in full blocks then went over the 2 gwei that their test allows. It is done only after the cursors went back, or after a reset.
- **Always adding a wei to win ties.** We guessed that releases lost a tie with older transactions. The run at 28.5 s had that wei, and still lost a block.

A block that comes together with the reorg is beyond any coordinator. See [F7](bugs/F7.md).
