# The load: nonces from the schedule, and fillers for the dropped

## The problem
A hot account sends 4.5 transactions a second at peak, and a reorg may drop half of its last 300 for good. Each hole
in its nonces blocks all that follow. The later transfers must get through, and the dropped ones must stay gone.

## Options
- **Renumber the later transfers.** Rejected on paper. Signing them with new nonces changes their hashes, which is how
  the checker knows them, and the old versions would still be valid once their nonces came up: one transfer, sent twice.
- **Fill each hole with an empty transaction (chosen).** A transfer's nonce is then just the number of its sender's
  earlier transfers, and its transaction is a pure function of the schedule. No signed bytes are kept; a transfer that
  must be sent again is signed again, and has the same hash.

The load learns of drops from the ledger's feed. A real wallet would need a timeout to guess the same, which would
only add a delay that says nothing about the bridge.

## Failing validators
A frozen validator gives no error, and a cut one gives it only after 3 s. So after 1 s of silence a batch goes to the
next validator as well, and whichever takes it first is used from then on. First sends are open loop. Resends are one
request at a time, and their patience is counted in blocks, so that a halted ledger is not flooded.

## Measured
3,000 deposits and 3,000 burns a second for 40 s, 2 million users of whom 20 are hot, three validators on each ledger
and no bridge, on 32 shared cores. All 240,004 were included. The p99 from the schedule to sending was 0.04 s. Signing
and sending took 29 CPU seconds, which is 0.7 of a core. Ashgrove's validators were the limit: the p99 to inclusion
was 21.7 s with 12 s blocks, against 1.4 s on Brindle.

At peak on the full network, with the validator in use on each ledger frozen for 20 s, no transfer waited more than
1.02 s for a node to take it. In the same run a 6-block reorg dropped 10,880 of 33,227 deposits; none of them came
back, and all the other 22,347 ended.

**A wrong guess.** The profile showed that deriving the sender's key, a curve multiplication, costs more than signing.
decred's secp256k1 has a table for the base point and go-ethereum's `ToECDSA` uses none, so it looked faster.
`BenchmarkSign` said otherwise: 97 to 99 µs a transfer against 86 to 89 µs (and 130 µs either way without cgo). It was
not kept.
