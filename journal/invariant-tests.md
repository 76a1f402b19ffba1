# Invariant tests that cannot pass by idling

`contracts/test/invariant/` runs both ends in one EVM, for zero to three stolen keys, and checks P1 to P4 after every
step. Each run must then drain: after a repair if it was robbed, honest delivery ends every genuine transfer.

## Choices
- **The amount names the transfer.** Books that followed the bridge's own numbers would share its mistakes, and mean
  nothing once a thief has renumbered entries. With every amount different, each token movement names its transfer.
- **The cap is checked without buckets,** by summing the 24 hours before each mint, skip, payout and parking.
- **Every batch is forecast first,** so a hostile batch has to fail for the right reason, and any other revert fails the run.
- **A wrong forecast is an invariant of its own.** At first it failed the run on the spot. All 21 planted bugs were
  caught, but "skips spend no cap" was caught as a wrong cursor, which says nothing of whether P4's check works.

## Can they fail?
`scripts/mutate --bugs` plants each bug of `bugs.json` and runs only the invariant that should notice. All 21 are caught,
among them 24 buckets, 26 buckets, skips or debts that spend no cap, two signatures for three, and a repair that keeps
its epoch.

## Do they get anywhere?
The first version, with a daily cap of 1,000,000, seldom did: with three keys, 14 of 68 runs spent more than a cap
across a day's rollover. The cap is now 600,000, and the thief waits for the very second at which spending ages out.
These are the distinct runs, of 80 steps each, that met a case before they were drained:

| Case | No key, of 76 | Three keys, of 73 |
| --- | --- | --- |
| a cap left a lane behind | 76 | 73 |
| over 85% of the daily cap spent | 13 | 59 |
| more than a cap within 26 hours | 21 | 45 |
| a deposit expired | 72 | 66 |
| a payout was parked | 57 | 54 |
| a delivery was starved of gas | 71 | 56 |
| a forged skip | 0 | 73 |
| a forged debt | 0 | 55 |
| a second repair | 0 | 56 |

`testRunsReachTheHardCases` keeps this from rotting: it plays 400 steps of the same actions and demands every case.

One longer search, of 2,000 runs with another seed, found nothing either:
`FOUNDRY_INVARIANT_RUNS=100 scripts/forge test --fuzz-seed 0x2027 --match-test '^invariant'`.

## Left out
One EVM cannot roll back one ledger alone, so runs have no reorgs. The thief's mixed batches are what a too-deep reorg
looks like to an inbox; `DeepReorg.t.sol` and the model cover the rest. Runs do not rotate signers, and the vault never
runs dry: unit tests do both.
