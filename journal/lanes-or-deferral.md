# Lanes, or one sequence with deferral

**Problem.** Under one strict sequence, a remittance waits out the depth of the whale ahead of it. [Lanes](lanes.md) cure
that with a sequence for each tier. The other cure keeps one sequence: the Minter consumes every number at the least depth,
sets aside a deposit that is not final yet, and mints it later. That gives one ID space and one hash, and a spent cap needs no
rule about lanes being "behind". We had chosen lanes on paper.

## What was built

Commit `97d5ed8` holds it. In a checkout of it, run `experiments/deferral/run OUT`.

- **The Minter.** A checkpoint is the sequence's count and hash, and how many deposits of each larger tier are final. A deposit
  that is not final, or that the whales' share of a cap cannot hold, costs one storage slot with its hash and number. A later
  delivery repeats its bytes, and clears the slot.
- **The signers' rule.** At each height: the block that has reached 8 confirmations, then each tier's deposits that have become
  final, with a checkpoint after every 490 of those. Stopping at the first deposit that is not final gives strict order, on
  the same contract.
- **A driver** that plays `lab/scenarios/peak.toml`'s 90,629 deposits into each Minter's bytecode on go-ethereum's EVM, signed and
  cut to 128 KB. The lanes are cut by the signers' own code. It checks the supply, and that nothing was minted before it was final.

The clock is simulated: one delivery a second, the first a second after finality. So latency here counts blocks, and leaves out
import and signing, which both designs share. The Vault's side and the repair were not built for the single sequence.

## Figures

| At peak | Lanes | Deferral | Strict order |
| --- | --- | --- | --- |
| p99, up to 1,000 | 2 s | 2 s | 290 s |
| p99, up to 25,000 | 2 s | 2 s | 194 s |
| p99, up to 250,000 | 2 s | 2 s | 2 s |
| Gas a deposit, at the Minter | **22,275** | 23,703 | 22,486 |
| Deliveries | 74 | 74 | 51 |
| Most deposits waiting in storage | 0 | 1,623 | 0 |
| The Minter's size, in bytes | **21,299** | 22,244 | |

At three times peak both have a p99 of 5 s, and the gas is 21,864 against 23,310.

| | Lanes | Deferral |
| --- | --- | --- |
| **A daily cap of 25,000,000, spent part-way.** Remittances minted | 69,437, p99 2 s | the same |
| Larger deposits minted | 1,422 | the same |
| Left in storage, at the coordinator's expense | 0 | 2,214 |
| **A reorg of 10 blocks,** and a quorum that signs the new branch. Orphans minted | 10,181, worth 2,218,990 | the same |
| Deliveries afterwards | all revert | all revert |
| Orphans in storage, which a repair must find and remove | 0 | 526, worth 4,685,431 |

## Why lanes stay

The two tie on everything that a user sees, which we had not expected under a spent cap. Lanes win by small margins:

- **Gas.** Deferral costs 6.4% more, or about 24,500 for each deposit set aside. Only 5% of these deposits are above 1,000, and
  the gap grows with that share.
- **State.** With lanes an inbox is three cursors, so a repair rewinds those and the monitor compares three hashes. With deferral
  a consumed number may or may not have been minted, and the monitor, the audit and the repair would each have to follow a queue.
  Setting a deposit aside spends no cap, so stolen keys could also fill that queue without limit.
- **Size.** We had guessed that losing "behind" would make the contract smaller. It is 945 bytes larger, because a rule against
  hogging the slot comes back in another form: a delivery must release what is due.

Not built: keeping each tier's deferred deposits as a running hash, to save the slots. The Minter could then check a part of the
queue only against a hash that signers give for that tier, and that is lanes again.
