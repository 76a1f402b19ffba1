# Genesis in two layers

**Problem.** Two million funded users must be built once and reused. But each network generates its own keys, and the
signers' addresses are in the contracts' storage, so no two networks have the same genesis.

| Option | |
| --- | --- |
| The same keys in every network | Not built: anyone could sign for a lab that listens on a real network. |
| Deploy by transactions once the ledgers run | Not built: a block of 12 s for each step, and no opening supply without spending the caps. |
| Cache the users; lay each network's contracts over them | Chosen. |

The deployer is a fixed address with no key, so the contracts' addresses are the same everywhere, and users' balances
and allowances can be written before any key exists. The top layer comes from running the real constructors in an
in-memory EVM, so it cannot drift from the Solidity. Only three storage slots of the tokens are assumed, and the
tests read those back through the contracts.

The cache's key is a hash of the balances, so there is nothing to invalidate by hand. The price was that a scenario
with other traffic built its users anew, which the last section ends.

Measured with `trestle-lab up --scenario`, from the command to the first process, on 32 busy cores:

| Scenario | Time | Peak memory | Disk |
| --- | --- | --- | --- |
| `peak.toml`, which funds only its senders | 3.1 s | 0.2 GB | 0.19 GB |
| `triple-peak.toml`, two million users, first time | 54 s | 4.7 GB | 1.5 GB |
| the same, cached | 12 s | 1.1 GB | hard links |

Half of the cached time goes on drawing the schedule and deriving two million addresses. Nodes hard-link the tables
too: the 16 of them added 4 MB to the folder, though each one's `disk_mib` counts the tables in full.

**An idle network,** with six validators, five operators and two coordinators at real block times, confined to two
cores: ready in 2.8 s, then 0.21 to 0.23 cores and 1.3 GB in each of its first three minutes.

## Where a long scenario's time goes

`broken-routes` plays 6 minutes of traffic, and took 13 minutes 10 seconds with its users in the cache.

| Part | Time | Cores | Could it be less? |
| --- | --: | --: | --- |
| Drawing the schedule, which was nearly all deriving 2,000,000 addresses | 20 s | 9 | Yes, see below |
| Genesis | 10 s, or up to 90 s if the users are not cached | 1 to 4 | Yes, see below |
| Starting 46 processes | 9 s | | |
| Traffic | 360 s | 5 to 7 | Nodes use two thirds of that, nearly all inside go-ethereum |
| The drain, the checker and stopping | 390 s | 2 | No. Lane 2 waits for 32 blocks of 12 s |

| Change | Before | After |
| --- | --- | --- |
| Users' keys are consecutive, so an address takes one addition of points in place of a multiplication | 20 s on 9 cores | 7 s on one |
| The cache holds the funded population alone, and the few who send go in the top layer. So other traffic no longer builds its users anew, unless over a sixteenth of them send | 88 s for each new scenario | 7 s |
| Each cached state has its own lock | One network waited 45 s for another's build | Not timed |

A follower's profile has 38% in reading the trie and 23% in the EVM. A validator spends another third on the coordinators' simulations. Followers that skip the trie would flatter the main number, as [ledger-states](ledger-states.md) says, so the nodes were left alone.
Mints come in waves, so a mean says little: each full block of 6,600 takes every node of the destination over a second of CPU. With under 4 cores left for them, Brindle made a block every 4 s.
