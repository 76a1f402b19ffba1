Status: fixed
Test: make check-promises STORIES="slips outages"

# The outside check blames a few true refusals for `node_rate`

**Found by** the outside check. In `slips` and in `outages`, a replica answered 503 within 1 ms, "its nodes do not answer, or node_rate is spent", and the judge found no cause. The records were not kept.

**Tracing.** A build of 47ddc915 logged every charge and refusal of the rate, with what was left. The first new run of `slips`, without that log, passed. The second failed on three such answers.

| Story | What the log and the record showed |
| --- | --- |
| `slips` | The rate was truly spent each time, by the recorder's look-ups of the transactions that a pause had reverted. The judge allowed that refusal 4,000 other times. It did not allow these three, because their transfers had been in a block for about 6 s. But the block before had a forged delivery, and the replica was staying at the last pair of blocks that fit, as docs/api.md says. Its other answers of that moment name those older blocks |
| `outages` | Its one run passed, so **the failure itself was not seen again.** The log has charges that the judge did not count: 17 and 28 requests of 2 each, with which wiped replicas looked for a statement's blocks. Those, or a block that was held back, would each give this failure |

The first guess was that the SDK asked more often than the record showed. It does not.

**Fix.** Both are the judge's faults. It takes a transfer for indexed only if the replica cannot be holding its block back, by the rule that it already had for `min_block`. It counts a search for each end of a statement's period from before a wipe.
The failed record of `slips` then passes without being played again, and the judge still notices every planted lie in both records.

**The product's part.** The refusal named two causes, so nobody could tell which it was. It now names the one that applies, and the judge's excuse no longer fits nodes that do not answer. `TestAHashIsNotDeniedWhileTheNodesHang` has both.
