# The checker: two passes, and credits that the token confirms

## The problem
The checker has to judge every branch of two ledgers, show progress while the run lasts, and hold an hour of peak
(2.2 million transfers). Its two feeds are not in step: the receipts of a full Ashgrove block take longer to fetch
than a Brindle block does, so blocks arrive in another order than they were published in.

## Options
- **One live engine, in the order of arrival.** Rejected on paper. A delivery that arrives before the block that made
  it final looks premature, so the verdict would depend on the checker's own speed.
- **One live engine that waits for both feeds.** Rejected on paper. A halted ledger publishes nothing, which looks
  just like a slow feed, so the wait needs a timeout, and the first problem is back.
- **Two passes (chosen).** What one ledger can show alone (token events against bridge events, caps, cursors) is
  checked as each block arrives, and the block is then kept as a few facts. Everything that spans the ledgers is
  replayed once, at the end, in the order of publication. Progress and the end of the drain only compare counts. A
  wrong count can end the drain too early or too late, but cannot make a bad run pass.

`BenchmarkPeak` (72,000 transfers): 422 bytes kept for each transfer, 189 more during the replay, and 21 µs for both
passes. An hour of peak would so be about 1.3 GB; no run that long has been made. Over `peak.toml`
(181,000 transfers) the whole of `trestle-lab run`, load and links included, peaked at about 400 MiB before its report.

## P3 without listing the cuts
There are too many cuts to visit. The replay checks supply + in flight ≤ backing at the two tips after every block,
orphans included. That is enough, because the first pass shows that no block changes the surplus except by a gift:
every token that is minted or leaves the vault must be claimed by an entry in the same transaction. The first pass is
also what keeps a gift from hiding a leak.

## What it has to trust
- **Publication times** come from the validators; the feed keeps the earliest of the three. If a leader died after
  serving a block to three signers' nodes but not to the checker, the block would be dated late, and a prompt
  delivery would be called premature. That errs towards failing a run.
- **Events.** To tie them to the state, each head's total supply or vault balance is read from a node and compared.

## What went wrong
The test that forbids the checker to link the bridge's code failed the first time that it met the real feed. The
feed's client used a sleep helper from `internal/plumbing/service`, which imports `protocol`. A test of direct imports would
have missed that; this one reads `go list -deps`.

On `too-shallow.toml` the first version reported supply above backing 94 times, once for every block from the
reorg on, and named their honest deliveries as the culprits. It now reports only a block that widens the shortfall.
