# Finality by tag

**The problem.** A review found that no count of blocks stands in for finality on a rollup. A sequencer's unsafe head can be
replaced hundreds of blocks deep, and the `finalized` block is thousands of blocks back, where an ordinary node has no state.
A plan with 140 confirmations deployed, and then no service started.

## The rule

The tag is a constant of the source's contract, so no signer can be configured differently. Under a tag, every lane is final at
one block: the tagged block, or the block with the last lane's confirmations if that is older. The confirmations stay because
some nodes call their head final.

The tag cannot be changed through the timelock. A change would have to say which rule covers entries between the old and the new
tag, and a contract cannot see either tag, so it could not refuse a second change too soon as `setConfirmations` does. A move to
a successor changes it.

## Can small transfers go by depth while large ones wait for the tag?

They could, but it would protect almost nothing, so it is not offered. This was decided by arithmetic, and not built.

- **A large transfer can be split.** Whoever can cause or foresee a reorg sends 250 transfers of 1,000 in place of one of 250,000.
  Lane 0 may use all of both caps, so the loss is bounded by the caps and not by the lane's amount. At the default burst cap of
  5,000,000 in 5 s, a reorg of 500 one-second blocks could undo about 500,000,000.
- **An accident costs as much repair.** At 300 transfers a second, that reorg removes up to 150,000 delivered entries. Signers
  halt, the monitor pauses, and the large transfers that waited for the tag wait for the repair too.
- **It would be sound with a cap of its own** on value that is delivered and not yet tagged, backed by someone's capital. With
  1,000,000 of capital and finality 30 minutes away, the fast lane could carry 555 dollars a second. The destination cannot see the
  source's tag, so this needs a second kind of attestation. A liquidity provider who pays early on the destination, and is repaid by
  the bridge, gives the same result without putting holders at risk.

So a deployment chooses for each ledger: seconds and an assumption about reorgs, or 13 to 40 minutes and none beyond the tag's.

## Identical checkpoints from different tags

| Option | Result |
| --- | --- |
| Sign only the tagged block | Nodes skip values, so there may be no quorum. It is now a planted bug, which the simulation finds as a stall |
| Sign every block up to the tag | An epoch of Ethereum is 1,536 blocks of 250 ms: too many signatures, and too many states to find. Not built |
| Round down to a fixed multiple | The last transfers on an idle ledger would never be signed. Not built |
| **Sign the tagged block, and the last two multiples of each power of two up to 4,096** | At most 14 blocks. Signers whose tags are *d* apart share a block less than 2*d* behind the earlier, and equal tags lose nothing |

## The outbox at a block without state

`bridge.TaggedOutbox` uses the state that it recorded when that block hash was the head. Otherwise it asks for the state, and then it
bisects the logs by entry number, since a query by blocks alone has no bound on its reply. With 128 states, a tag 520 blocks back and
50 ms to the node, `signer.TestSignersWhoseTagsDiffer…` measured the time until all shared blocks and lane checkpoints were signed:

| Signer | Time |
| --- | --- |
| Saw every head | 1.1 s |
| Just started, so it searches the logs for every block | 7 to 16 s |

A signer under a tag reads lane checkpoints' logs only once they are final. Reading ahead would need thousands of linked headers,
to save a second after a wait of many minutes.

## The monitor

The existing proof needed no change: an honest claim's entries are on every later block, so any head that is stamped after the claim
convicts a forgery, tagged or not. [SECURITY.md](../SECURITY.md#finality-by-tag) has the losses.

- A true entry that is delivered before the tag is not provable from the monitor's own tag, which may just be late. It is provable
  from `min_finality_time`, which also lets a head of up to that age convict at once.
- `max_unverified` measures against the head. Against the tag, every jump that the signers saw first would count as minutes of
  unverified traffic.
- A first version kept only the last logs that it had found. With a late tag, several claims are pending and evicted each
  other's logs, so the monitor reported itself blind.

## What the simulation found

Of the first 1,600 seeds with a tag, seven failed. One signer signed an older block from another branch than its final block. The
other six were not about tags, but needed reorgs deeper than the other stories have: a panic in the coordinator, a batch sent
without a simulation, and a cause of reverts that the oracle lacked. The next 3,000 seeds found a coordinator that waited for a
shortened chain to grow back, and an oracle that forgot that a tagged block needs its confirmations too.
