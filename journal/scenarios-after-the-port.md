# The scenarios after the port

## The problem
Every scenario that passed on version 1 should pass on the new contracts and coordinator. These runs show that only in part.
Each of the 35 files that were played has a passing run, but `hostile`, `slow-rival` and `hosted-nodes` failed first. No run broke a safety promise.

**Played only with `--light`,** which has one node for each ledger, three signers and one coordinator: `outage`, `triple-peak` and `ten-peaks`.
This page also leaves out `peak`, `real-peak`, `five-peaks`, `theft`, `too-shallow`, `smoke`, `mixes/` and `hosts/`.

## The runs
The files were unchanged. The machine had 32 cores and was overloaded by these runs and by other tests, so the times are no benchmark.
Version 1 was not played beside them. "With the fix" is a build with the change of d83d4dab, and without 242ac612, which also changed the coordinator. 6fe36d13 has both.

| Scenario | Commit | Load average: mean, highest | Mint p99 (s) | Release p99 (s) | Result |
| --- | --- | --- | --- | --- | --- |
| `api-faults` | 6af2bfdd | 196, 205 | 4.1 | 1.1 | passed |
| `backlog` | 6af2bfdd | 210, 405 | 542.2 | 485.4 | passed; first deliveries after 3.4 s and 9.9 s, then 3,400 mints and 9,612 releases a second |
| `regressions/chaos-112` | 6af2bfdd | 320, 331 | 12.0 | 16.0 | passed |
| `regressions/chaos-141` | 6af2bfdd | 266, 292 | 24.1 | 15.9 | passed |
| `regressions/chaos-170` | 6af2bfdd | 173, 232 | 16.4 | 12.0 | passed |
| `regressions/chaos-92025` | 6af2bfdd | 172, 205 | 5.0 | 9.0 | passed |
| `regressions/chaos-theft-205` | 6af2bfdd | 141, 169 |  |  | passed |
| `regressions/chaos-theft-206` | 6af2bfdd | 159, 199 |  |  | passed |
| `regressions/chaos-theft-207` | 6af2bfdd | 184, 199 |  |  | passed |
| `default-limits` | 6af2bfdd | 232, 451 | 18.2 | 14.2 | passed, beside two other runs at peak |
| `dropped-admin` | 6af2bfdd | 344, 405 | 6.0 | 3.2 | passed |
| `every-fault` | 6af2bfdd | 191, 204 | 11.0 | 7.0 | passed |
| `failover` | 6af2bfdd | 381, 540 |  |  | **stopped** after 3 min, to relieve the machine |
| `failover`, run 2 | 6af2bfdd | 178, 331 | 7.2 | 24.6 | passed; 7.8 s and 26.6 s in the worst minute |
| `false-alarms` | 6af2bfdd | 235, 405 | 28.9 | 27.1 | passed |
| `false-alarms-short-branches` | 6af2bfdd | 210, 405 | 51.9 | 56.6 | passed |
| `far-nodes` | 6af2bfdd | 387, 540 | 8.6 | 5.0 | passed |
| `flood` | 6af2bfdd | 233, 540 | 82.0 | 24.0 | passed; no service took over 185 MiB |
| `full-reorg` | 6fe36d13 | 46, 74 | 5.1 | 12.8 | passed |
| `hosted-nodes` | with the fix | 213, 451 | 23.0 | 71.2 | **FAILED** |
| `hostile` | 6af2bfdd | 379, 540 |  |  | **stopped** after 3 min, to relieve the machine |
| `hostile`, run 2 | 6af2bfdd | 204, 405 | 18.4 | 32.5 | **FAILED** |
| `hostile`, run 3 | with the fix | 313, 451 |  |  | **stopped** after 5 min, already late |
| `lagging-reorg` | with the fix | 96, 247 | 43.5 | 14.6 | passed; version 1 had 43.1 s and 13.4 s |
| `least-burst` | 6af2bfdd | 305, 540 |  | 13.7 | passed |
| `signers` | 6af2bfdd | 184, 221 | 1.6 | 12.3 | passed |
| `slow-rival` | 6af2bfdd | 219, 540 | 23.1 | 23.4 | **FAILED** |
| `spent-burst` | 6af2bfdd | 384, 540 | 7.8 | 8.1 | passed |
| `spent-day` | 6af2bfdd | 107, 153 | 5.0 | 4.0 | passed |
| `theft-unwatched` | 6fe36d13 | 68, 93 |  |  | passed |

## The failures
**`hostile`, run 2, found a bug.** Releases took 37.6 s in the worst minute. The leader turned hostile at 168 s, and the standby did not deliver until 204 s, two
blocks after the first that the leader missed. The rotation had finished at 184 s, where a run of version 1 had it at 169 s. A standby dropped all its deadlines when
the signers changed, so a rotation in the block that should expose the leader gave the leader another block.

The run's logs were not kept, so the cause was inferred from its report and then reproduced on a simulated clock, in
`TestAStandbyStepsInPromptlyThoughASignerIsReplacedInTheBlockThatItsRivalMisses`.

| Coordinator | Longest wait |
| --- | --- |
| Before the port (87674bd) | 33.3 s |
| After the port | 35.3 s |
| Keeping the deadlines (d83d4dab) | 23.3 s |

The fix can cost gas. If a rotation makes a healthy leader's batch revert, the standby steps in until it loses a race.

**`slow-rival`** met its expectations, but failed with `load_not_offered`: 12,196 of 90,674 burns waited over 33 s for a block. Brindle missed about 60 blocks.

**`hosted-nodes`** failed with `load_not_offered` too, for 37,342 of 90,067 burns, and its releases were late. Brindle made 72 blocks in the first 145 s, and the
coordinator's sends failed with "too few validators answered". No release that became final after 195 s took over 20 s.

**`hostile`, run 3,** shared those minutes. Brindle made 14 blocks in 45 s, and releases stood still for a minute, so the run says nothing about the fix.

Starved ledgers explain these three runs, but could hide a regression. They were therefore [played again](#later-runs).

It was a wrong guess that three runs at peak and four light ones would fit beside other work. They took the load average to 540.
A run at peak needs about 8 free cores during its traffic, and up to 9 GB of disk.

## Later runs
These have every fix of the coordinator. Each was pinned to 7 to 14 cores. The first three shared the machine with the race tests, and the other six with one another.

| Scenario | Commit | Mint p99 (s) | Release p99 (s) | Result |
| --- | --- | --- | --- | --- |
| `hostile` | 7780e235 | 11.3 | 23.6 | passed; 26.5 s in the worst minute |
| `slow-rival` | 7780e235 | 15.2 | 13.0 | passed |
| `hosted-nodes` | 7780e235 | 6.5 | 15.1 | passed |
| `rotation` | 55430f0b | 6.4 | 23.0 | passed |
| `rolling-restart` | 55430f0b | 7.2 | 12.9 | passed |
| `theft-two-keys` | 55430f0b | 5.7 | 13.5 | passed |
| `app-peak` | 55430f0b | 1.2 | 12.0 | passed |
| `five-peaks` | 55430f0b | 11.74 | 12.33 | passed; a mean of 27.8M gas, and 12.04 s for a deposit to enter a block |
| `real-peak` | 55430f0b | **3.42** | 12.07 | passed, but over its target of 3 s; a mean of 9.66M gas, and at most 13.9M |

`real-peak` had 2.13 s on a quiet machine, before those fixes. With cores of its own it had 2.10 s again, as the next table shows.

## With the ledgers' new storage
We first started `real-peak`, `ten-peaks` and `triple-peak` of 992d93bb together, on 7, 9 and 16 cores, and then built and tested on the same cores. That repeated the wrong guess above.
The load average passed 220, and `triple-peak` alone took 24 GB of disk. `ten-peaks` **failed**, with p99s of 158 s and 82 s, and Brindle was 30 blocks behind its clock when the traffic ended.
The other two were stopped, and so was a `mixed-peak` that had joined them. These runs came after [the ledgers' storage](ledger-states.md) and the coordinator had changed.

| Scenario | Commit | Network | Mint p99 (s) | Release p99 (s) | Result |
| --- | --- | --- | --- | --- | --- |
| `real-peak` | 0b187b1f | full, on 4 cores | 2.10 | 12.10 | passed; a mean of 9.65M gas, and at most 13.3M |
| `mixed-peak` | between 159bbbbe and 90af903f | full, on 10 cores | 44.0 | 59.6 | passed |
| `outage` | 28e88344 | light | 598.7 | 596.1 | passed |
| `ten-peaks` | 28e88344 | light | 9.1 | 14.0 | passed |
| `triple-peak` | 28e88344 | light | 6.1 | 15.8 | passed |

Two of those three were then played on the full network, while builds and tests had the machine's other cores. `triple-peak` was not.

| Scenario | Commit | Cores | Mint p99 (s) | Release p99 (s) | Result |
| --- | --- | --- | --- | --- | --- |
| `ten-peaks` | d6b89e8c | 20 | 10.4 | 14.0 | passed |
| `outage` | 5c1b8baf | 4 | | | stopped after 21 minutes, past its limit. Four cores were too few, and Ashgrove was 40 blocks behind its clock |
| `outage` | d6b89e8c | 10 | 599.6 | 601.6 | **failed**: releases cleared at 920 s, and the limit is 880 s. Every transfer ended once |

In the failed run, deposits took up to 37.6 s at p99 to enter a block, against 12.8 s on the light network, and 1.9% of the gas for releases was wasted. The cause was not traced.

## Is the lab as strict as before?
| Part | Compared with 87674bd |
| --- | --- |
| The checker | Reading found no lost check. Owners, debts and the books are checked more closely |
| Its tests | A wrong chunk and a false mark of "not credited" had moved from the Minter to the Vault, whose logs have another format. Both ends have them now |
| Liars, poison and floods | Reading found none weaker |
| The thief | In `theft-unwatched` it left 2,410,106 of the Minter's daily cap of 100,000,000 unspent, where an [early run](monitor.md) left 282. The cause was not traced. It left 631 of the Vault's. Its test still demands 95% of what honest traffic leaves, and it got 97% |
| Gas limits | One is looser. A plain deposit costs 66,417, and its limit went from 66,000 to 66,941 |
| The test of creations | It holds a contract to the price of its input only above 16,777,216 gas, which is the only case in which `trestle deploy` relies on that price |
