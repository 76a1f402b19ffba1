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

The cache's key is a hash of the balances, so there is nothing to invalidate by hand. The price is that a scenario
with other traffic builds its users anew.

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
