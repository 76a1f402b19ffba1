# Cheaper batches and denser deliveries

**Problem.** Peak in single transfers takes 290,000,000 gas in each Ashgrove block. A remittance app would send its deposits in
batches, and its customers' burns go to a few partners. `lab/scenarios/app-peak.toml` is that traffic, and its target is a mean
of 30,000,000 gas a block. Separately, `ten-peaks.toml` needs 3,000 mints in the Minter's one delivery a second, and a
128 KB transaction held 2,450 entries.

## Where the gas went

A tracer charged each opcode of one `depositMany` and one `deliver` to its source line.

- Of a payout's 7,500 gas, the token's `transfer` took 4,400, calldata 770 and the `Delivered` log 480.
- Of a batched deposit's 5,900, calldata took 1,190 and the `Queued` logs 1,120. The logs' own bytes are 670 of that. The rest is
  a new log whenever the lane changes, which happens about ten times in a batch of 95.

The table's first three figures come from `go test -C lab ./gas -run App -v`, which plays one block of that traffic.
The last is the lab's `gas_per_block.mean`. A run of 100 s has eight blocks, of which the first is only partly filled.

| Step (each on top of the last) | Deposit | Payout | Block | In the lab |
| --- | --- | --- | --- | --- |
| Before (eb8a349) | 5,929 | 7,488 | 48,370,000 | 46,540,000 in 100 s |
| One fold, fields read in place, fees and lane state read once a run, a filter for dead ends (0a98b04) | 4,989 | 7,357 | 44,500,000 | 42,550,000 in 100 s |
| Each recipient is paid once a delivery (d0a145b, with the next row) | 4,989 | 3,610 | 31,010,000 | |
| A batched amount is compared only with the open run's bounds | 4,808 | 3,603 | 30,330,000 | |
| The app groups each batch by lane | 4,223 | 3,603 | 28,220,000 | 28,080,000 in the whole run |

The last step is the sender's doing, and [the client's manual](../docs/client.md) advises it. An app that sends in order of
arrival is at the row above, which misses the target by 1%. These figures are with the stand-in dollar. With Circle's USDC the
last row's block takes 29,160,000.

The whole run was a single one, on a busy machine, with the file's own seed. Its fullest block took 29,810,000 gas, and its p99 was
3.1 s for mints and 12.2 s for releases.

## A token transfer for each entry, or one for each recipient

0a98b04 is the best that we reached with a transfer for each entry. It cannot meet the target, because a payout's transfer,
calldata and log and a deposit's calldata and log already come to 7,500 of the 8,333 gas that the target allows the pair.

So the inbox now admits all three lanes before it settles any, and the Vault adds up each recipient's admitted entries in
transient storage. A recipient's first entry pays the sum. If the token refuses, that entry alone becomes a debt, and the
next one tries with the rest. A refused recipient is therefore owed entry by entry, with the same `Parked` logs as before, and
nothing is left in transient storage after its last entry. The probe still uses the entry's own amount, which the monitor's
replay of outflows relies on. If the Vault could pay that but not the sum, the check of the backing reverts the delivery.
Since [a review](contract-review.md#a-reading-of-dense-runs-parts-and-combined-payouts), an entry whose sum is refused is offered by itself before it becomes a debt.

**What it costs.** A payout to a recipient with no other entry takes 400 gas more. A `Transfer` event of the dollar no longer
stands for one transfer, so a recipient has to match payments by `Delivered`, the API or the client. The audit now asks that
a transaction's payments to a recipient cover the entries that look credited. The lab's checker, the simulation, the invariants,
the drills and the outside judge accept a payment only if it is exactly the sum of such entries. Mints are not combined.

## Denser calldata

An entry with the same kind, sender and detail as the one before it may be written as `0xff`, its recipient and its amount:
27 bytes and not 52. The inbox writes it out in full before it hashes anything, so the running hash, the signatures and the events
are unchanged, and a wrong encoding can only revert. Full entries stay valid, so a relayer need not know the short form.
The coordinator keeps each entry's offset in the shortest encoding, and so knows any run's length in one subtraction.
A transaction now holds nine checkpoints of batched deposits (4,410), and still five of single ones.

## Wrong guesses

- We expected the second fold and the decoding of each entry to be the waste in a payout. Removing them saved 130 gas of 7,500,
  because expanding short entries and a second pass took most of it back.
- The Vault then came to 25,261 bytes. Fewer optimizer runs saved nothing. The cause was a constant argument in `deliver`, for which
  the compiler made a second copy of the whole delivery. Without the constant it was 23,458.

**Not built.** Fewer and larger deliveries would save at most 800,000 gas a block, since a transaction's gas must allow for
new holders and so takes about 400 payouts. A table of recipients in the calldata would save about 300 gas a payout.
