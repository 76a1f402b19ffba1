# How does a coordinator learn gas and fees?

## The problem
The coordinator allowed a fixed 40,000 gas for each payout. Under Amsterdam a new recipient costs about 118,000, so on geth six such burns
stopped all releases. A full checkpoint also could not be paid for under geth's 1 ETH fee cap once the base fee passed 59 gwei.

## Learning the price
| Option | Outcome |
| --- | --- |
| Estimate every batch | Not built. It adds a round trip between each quorum and its send, and cannot estimate a batch behind others in the mempool |
| Raise the default | Not built. A checkpoint would stop fitting a transaction under Osaka, and Arbitrum's charge for data has no bound |
| Learn from receipts, and estimate at the start and after a failure | Chosen (1ad3a09). A repricing costs two or three reverted batches |

The model has a price for each transaction, learned from batches of fewer than 16 entries, and one for each entry, learned from larger
ones. With one price, Arbitrum's charge for a lone transfer's signatures would be taken for the price of every entry.

Two guesses were wrong. The first version kept to `max_tx_gas` and made batches smaller instead. With data at 3,000 gas a byte, even one
entry of a checkpoint needed 51,800,000 gas, so it stalled. Batches now keep their size and take more gas, until the chain refuses.
The second was that a revert's receipt shows when it ran out of gas. Under Amsterdam that rule never raised the price of a full checkpoint of mints,
which is also too large to estimate. The coordinator now doubles the gas when the same unestimated batch comes up again.

## Splitting a checkpoint
The inbox could stop when gas runs low. That needs a constant for one entry's cost, which is the assumption being removed, and `eth_estimateGas`
would then return the gas for a single entry. So the caller states a limit instead, in `deliverPart` (ecb5740).

Only the Vault has it. At the Minter, whoever wins every block could deliver exactly 245 entries of one lane each second. That is below
the peak of 300, so the backlog would never end, and the other lanes would never get a block. It has since gained parts, together with turns that prevent this
([contracts-8](bugs/contracts-8.md), [coordinator-11](bugs/coordinator-11.md)).

## Fees
A replacement used to be refused as underpriced, which raised the premium on all later batches by half. The sender now remembers its offer for
each nonce, and a batch that the base fee has outgrown is priced again with no premium.

## Idle ledgers
The first attempt planned for the room that the caps would have gained since the last block. The simulation refused it, because a stalled
sequencer backdates its blocks and the batch reverts there. The coordinator now sends an empty transaction, which also confirms a lone transfer.

## Results
`lab/sim`'s `TestRealChains` gives each ledger each habit, with default settings. These figures are from 42a9d3f, with one coordinator.

| Habit | Reverted batches (Vault, Minter) | The last tip, where the market's is 1 gwei |
| --- | --- | --- |
| Amsterdam starts in mid-run | 2, 3 | 1 |
| Arbitrum's data becomes thirty times costlier | 0, 0 | 1 |
| The base fee rises from 1 to 100 gwei and falls, or leaps above `max_fee_gwei` | 0, 0 | 1 |
| A block gas limit of 6,000,000, or an L1 fee that the balance barely covers | 0, 0 | 1 |
| Others leave only 6,000,000 gas of each block, whatever we offer | 0, 0 | 12 to 13, and falling by a sixteenth with each batch |
| No empty blocks, missed slots, or a stall of 200 s | 0, 0 | 1 |

Sub-second blocks with reorgs made the monitor pause an honest bridge in 10 of 12 runs, because of its default `min_block_time`. It now drops that
assumption once the ledger disproves it. All of these habits are emulated, and no rollup's own node was run.
