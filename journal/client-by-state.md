# The Go client reads state, in few requests

**The problem.** Version 1's client read all of a sender's batches before each payment: 66.8 MB after 300 batches, and 7.8 GB after 1,000 that were sent in a burst.
An account could have one batch in flight. A debt's fate came from a replay of logs, which often ended in "cannot tell".
The contracts now [record references](references-by-state.md) and [debts](books-and-debts.md). The target was 15 requests until a payment is sent, whatever the history.

## Fewer requests

Replacing the history with `lookUp` was not enough. A test measures the 15, and the other figures are counted by reading the code. All include two checks of a chain's ID and the request that sends.

| Option | A deposit | 500 recipients |
| --- | --- | --- |
| `lookUp`, and a call for each other fact | 19 | 518 |
| Also read the caps and the balance only when they matter | 17 | 516 |
| **Bundle the view calls of each ledger** | **15** | **17** |

`bridge.Bundle` is about 100 bytes of creation code that an `eth_call` runs, so it needs no contract on the ledger. Multicall3 is not on every ledger. A JSON-RPC batch saves round trips,
but a node still runs each call by itself. A simulated creation pays for its answer as for code, so one bundle returns at most 6,000 bytes.
The command also made a whole quote before each payment, only to print a warning. It now gets that from the payment's own check.

## Finding the payment behind a number

A retry must compare the recipient and the amount, which only the logs have. The contract names a block at most 64 uses later.

| Option | Requests for the longest search |
| --- | --- |
| Follow `usedBefore` one block at a time | 257 |
| **Widen the range eightfold while a round finds under 8,000 uses** | **13**, or 39 from a node that allows 10 blocks |

That was the worst gap in the timings below: one paid number took four times as long as an unused text, on loopback.
For 1,000 signed burns, sent and then retried, the first version asked for each owner's own logs before the shared logs of `burnSigned`. Swapping the two took it from 4,155 requests to 118.

## Many batches in flight

- An estimate is made before the account's other batches are in a block. If higher numbers land first, a run fills a gap and needs two new slots. So each run gets 65,000 spare gas for every 128 numbers.
  In the test, 40 shuffled batches go in one block and none reverts.
- An approval replaces the one before it. Taking turns would allow one batch in two blocks, and an unlimited approval is the sender's to give. So one call at a time approves what all calls under way need.
- After a takeover a text also asks version 1's record, and 500 texts with the usual margin of an eighth were over the 16,777,216 gas that a transaction may have.
  The call then waited for ever. The margin now stops at that limit.

## Signed orders

`burnSigned` returns only a count. Trying each order alone first would cost 500 requests a transaction. So the client checks signatures and balances itself, sends while the count is above zero,
and tries alone only the orders that are left. For the `Sponsor`, an estimate is not enough: a smart account can be cheap in a simulation and use all its gas in a block, and `TooLittleGas` would then fail everyone.
That transaction's limit is therefore the sum of the orders' limits, which is why it holds only 30.

## Timings

Three runs each, on loopback, with 1 s blocks and 32 cores under a load of about 30. They were taken before the search was widened. A call that sends includes the wait for a block.

| What | Small | Large |
| --- | --- | --- |
| `SendBatch`: 1 order; 36 batches of 500 at once | 0.5 to 1.0 s | 0.9 to 1.3 s |
| `SubmitBatch`: 1 burn; 500 | 0.9 to 1.0 s | 0.9 to 1.2 s |
| Paid numbers, 1 and 50,000: `LookUp` | 22 to 24 ms | 0.41 to 0.64 s |
| The same by `trestle references` | 73 to 107 ms | 0.79 to 0.89 s |
| Unused texts, 1 and 50,000: `LookUp` | 5 to 7 ms | 1.8 to 3.0 s |
| The same by `trestle references` | 50 to 68 ms | 2.1 to 2.8 s |
| Old batches of 95, 1 and 2,000: the first `LookUp` | 9 to 17 ms | 0.33 to 0.37 s |
| A later `LookUp` | 1 to 6 ms | 3 to 4 ms |
| The command, without its cache | 51 to 80 ms | 0.57 to 0.60 s |
| The command, with its cache (10.8 MB) | 46 to 56 ms | 0.17 to 0.20 s |

`Cancel` and `trestle cancel` took the 4 s that finality took there. A text costs eight look-ups, because its seven unclean twins are asked about too.
The command's cache is loaded and checked whole, so it still grows with the old history, at about 0.7 s for a million payments.

## A wrong guess

Deleting the replay and the history was expected to make the package much shorter. It went from 4,935 lines to about 5,550.
About 1,100 went, but numbers, cancelling, signed batches, shared approvals, the takeover and the wind-down added more.
