# Routes, forks and a replicated database in the lab

The lab knew one pair of ledgers under Prague's rules, and one PostgreSQL. Routes, fills and automatic failover all need to be tested before they are built, so the lab had to come first.
It named a ledger on 704 lines.

## A route is a view

| Option | For | Against |
| --- | --- | --- |
| Replace `protocol.Side` by a ledger's number everywhere | One world, with no indirection | Every `[2]` in the load, the checker, the thief and the liars changes, and so does every test that starts a network. The checker would mix routes that it is meant to judge apart |
| Start a whole network for each route | Hardly any change | Ashgrove must be one ledger: its gas, its reorgs and its dollar are what routes share |
| **A scenario and a plan seen through one route** (chosen) | `Side` keeps its meaning, as home or destination. A file that has just been read is Brindle's view, so old callers did not change | A view is a copy, and goes stale. The faults took theirs before the plan had ports, and the first counterfeit found no validator |

Each route gets the existing load and the existing checker. Three things really are shared, and each is handled once:
- **Nonces on Ashgrove.** A user may deposit on several routes, so the schedule numbers its transactions across all of them.
- **The dollar's balances.** Every route's checker replays all of the token's events, from one opening that covers all routes. One feed of Ashgrove serves them all.
- **The end of the run.** The checkers stop together, since a broken route can send money into another.

The schedules and openings of all 56 files in `lab/scenarios` and `mixes/` were hashed before and after, with durations cut to 4 s. None changed.

`trestle` serves one route in a process, so `processesOf` starts each service once for each route. Each such process that sends on Ashgrove needs a key of its own, so there is a treasury for each route too.

## Money that crosses

No new accounting was needed. A route's checker already requires every token that leaves its Escrow to be claimed by one of its own entries, and every entry to be paid into its own Escrow.
`crossed_routes` names the cause when such a transaction also involves another route's Vault or Escrow. Four planted faults show it, each on a route that is already broken, where most else is tolerated.

One rule had to give. A payout that is recorded as a debt was a violation unless its recipient is blocked. An Escrow that a counterfeit has emptied may now record debts, since the shortfall is a finding of its own.

## Onward transfers and fills

The contracts have these, and no program uses them yet. The checker reads their three new kinds of entry as deposits and burns with one more field, and gives each delivery a payee, who may be a filler or the Forwarder.
So every existing rule covers them, the caps and the backing included. The other way, a branch for each kind in each rule, would have touched every file.

What is new is small. A fast payment is known by its lot's ID and its place there, which no reorg changes, and may go through a fill and its repayment, or a mint. An onward transfer is followed into the Forwarder by the first route's checker.
Only the last step needs two routes: each departure must match one deposit of the second route, in the same transaction. That join covers the surviving branches only.

The test takes its logs from the real contracts, so that the checker cannot merely agree with a hand-written idea of them, and then plants 15 faults by editing those logs.

## A fork at a moment of the run

`fork_at` counts from when every process is ready, and go-ethereum wants the time in its config at start-up.

| Option | Why not |
| --- | --- |
| Guess when the network will be ready | Building two million users takes from seconds to minutes |
| Restart the nodes with the time | Then they are not ready, and the question returns |
| **An entry in the ledger's log** (chosen) | go-ethereum has no way to change its config, so the node writes the one word in place. Both values give every existing block the same rules |

Under Amsterdam go-ethereum fixes a transaction's execution gas at 16,777,216, so a file with another `max_tx_gas` is refused. A wrong guess: that the two system contracts which Amsterdam adds could be left out. The first block failed.

Nodes used to have Prague's rules always. They now have Osaka's wherever `max_tx_gas` allows it.

The first run of `fork-day` found two bugs that the simulation and the test on stock geth had missed: [fork-1](bugs/fork-1.md) and [fork-2](bugs/fork-2.md). Both need work to be waiting at the moment of the fork.

| `fork-day`, on 8 busy cores | Mints' worst minute | To a block, p99 | Verdict |
| --- | --: | --: | --- |
| Light network, 200,000 users, neither fix | | deposits stopped | stopped by hand |
| The same, with the first fix | 40.0 s | 17.4 s | failed |
| The file as it is, with both | 17.5 s | 17.5 s | passed, with 432,049 payments |

## A counterfeit

It is an entry that names a block's number, and every block with that number carries it out. Putting it in one block was simpler, but a random reorg would then undo the fault.

The attacker sends half of its batches through `burnOnward`.

At first it waited to see its balance, so its burns came a block after the counterfeit. In `broken-routes` the monitor paused Dunlin within that block, and the attacker burned nothing: the run tested the pause, and not the money.
It now sends its first burns for the counterfeit's own block, as one who controls the ledger would.

## Patroni

**Cutting a machine off.** Every other process is given its own link to each peer. Patroni and etcd publish one address for all callers, so that cannot work. An exchange listens there, finds the calling
process in `/proc`, and passes the connection to that process's link.

**Keeping hold of PostgreSQL.** Patroni starts it in a session of its own and lets go, so a kill would miss it. The machine's process adopts orphans, and a small keeper ends the server if the lab itself is killed.

**Debian 12's Patroni 3.0.2 loses commits through etcd's version 3.** The first test cut the primary off for 30 s. The standby was promoted, and acknowledged payments. When the cut ended, the old primary wrote its own name over the leader's key,
and was promoted again. Seven acknowledged payments were in no block, and the gateway rightly answered `needs_recovery`. In that release, renewing the key through version 3 compares nothing. Patroni's pull request 2689, of May 2023, fixed it.
Version 2 has always compared, so the lab uses that. The same file then passed: a cut of the primary, a wiped standby and a killed primary, over two routes, with 2,206 payments and a longest wait of 33 s.

A gateway holds up to 20 connections, and six of them ran a new primary out of its 100. The lab now sets `max_connections` by the number of gateways.

## The runs

Unless a row says otherwise, each ran once, on 8 cores that were shared with other work, and with no run without faults beside it. The times are rough.

| Run | What it showed | Verdict |
| --- | --- | --- |
| `broken-routes` without `onward`, before the attacker's change | Brindle's worst minutes: mints 11.7 s, releases 24.2 s. Dunlin's Vault was paused 10.2 s after its counterfeit, and Cedar's 14.6 s after its reorg. The checker counted 16,935,636 as paid out without backing on Cedar | passed |
| `broken-routes` as it is, on 32 shared cores | Brindle's worst minutes: mints 8.0 s, releases 24.2 s. Without the other ledgers' faults, on 12 cores, they were 11.9 s and 24.3 s. Dunlin's Vault was paused 8.1 s after its counterfeit | passed |
| `broken-routes` and the same without the other ledgers' faults, one after the other on the same 16 cores, at 41c4f6d2 | Brindle's worst minutes: mints 8.9 s against 7.9 s, and releases 24.2 s against 24.3 s | both passed |
| `lost-primary` without `accounts` | 503,784 payments. The longest wait for acceptance was 30.4 s. Worst minutes: mints 11.1 s, releases 13.0 s | passed |
| A counterfeit of 3,000,000, with the monitor killed | The attacker emptied Cedar's Escrow of about 1,000,000, and sent 499,782 on to Brindle. Brindle's backing stayed whole | passed |
| Two routes on the full network, with liars, a thief, kills, wipes, cuts, reorgs and a flood | No finding on either route | passed |
| Two routes under Patroni, with a freeze, a rewind and a slow machine | The longest wait for acceptance was 32 s | passed |
