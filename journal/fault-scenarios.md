# The fault scenarios on the contracts with shares and claims

The files were unchanged. Each run had cores that only scenarios used, of a virtual machine. At 300 + 300 a second, the next run started on those cores while the last one drained.
The times are p99s from finality, in seconds, and are no benchmark.

| Scenario | Commit | Cores | Mints | Releases | Result |
| --- | --- | --- | --- | --- | --- |
| `smoke` | 04dd7b2a | 2 | 5.0 | 1.1 | passed |
| `dropped-admin` | 04dd7b2a | 2 | 6.1 | 1.2 | passed |
| `api-faults` | 04dd7b2a | 2 | 6.0 | 1.1 | passed |
| `every-fault` | 04dd7b2a | 2 | 9.7 | 4.0 | passed |
| `too-shallow` | 04dd7b2a | 2 | | | failed as it must: the checker named the vanished deposits, and both ends were paused within 3.4 s |
| `far-nodes` | 04dd7b2a | 2 | 6.1 | 2.1 | passed |
| `false-alarms` | 04dd7b2a | 2 | 28.6 | 26.7 | passed |
| `false-alarms-short-branches` | 04dd7b2a | 2 | 57.1 | 56.4 | passed |
| `flood` | 04dd7b2a | 4 | 48.9 | 14.1 | passed |
| `spent-burst` | 04dd7b2a | 4 | 5.0 | 4.0 | passed |
| `spent-day` | 04dd7b2a | 4 | 15.0 | 14.0 | passed |
| `backlog` | 04dd7b2a | 4 | 447.1 | 451.4 | passed |
| `churn`, which has 158 faults in 340 s and is not in this repository | 04dd7b2a | 4 | 11.0 | 14.1 | passed |
| `late-signer-15s` | 04dd7b2a | 8 | 20.6 | 27.8 | passed |
| `late-signer-90s` | 04dd7b2a | 8 | 16.5 | 22.7 | passed |
| `mixed-peak` | 04dd7b2a | 8 | 46.6 | 61.8 | passed |
| `failover` | 04dd7b2a | 8 for both | 31.9 | 78.5 | **FAILED** its limits on time |
| `hostile` | 04dd7b2a | 8 for both | 26.7 | 89.8 | **FAILED** its limits on time |
| `failover` | 04dd7b2a | 12 | 14.0 | 21.7 | passed |
| `hostile` | c7f7c372 | 12 | 22.5 | 24.3 | passed |
| `lagging-reorg` | c7f7c372 | 12 | 43.5 | 13.2 | passed |
| `theft` | c7f7c372 | 12 | | | passed |

Other tests strayed onto the two cores for some minutes, and onto two of the twelve.

**The two failures** were started four minutes apart on the same eight cores, by a mistake in the queue. One such run uses about seven. The cores were then fully busy, the load average was 180, and Brindle fell over 40 blocks behind its schedule in both. No money went astray.

**At 39c920cb,** with the contracts' `repairMark` and `noteBacklog`, one at a time on ten cores of their own, these passed in one run each:
`rolling-restart`, `theft-two-keys`, `rotation`, `gateway-sqlite`, `repeated-reorgs`, `full-reorg`, `theft-unwatched` and `peak`.

**Not yet played:** `hosted-nodes`, `slow-rival`, `default-limits`, `instant`, `app-peak`,
`real-peak`, `real-peak-short`, `outage`, `real-outage`, those above 300 a second, `mixes/` and `hosts/outages`.
