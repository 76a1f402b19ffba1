# Twenty minutes of faults through a gateway

`bin/trestle-lab run lab/scenarios/gateway-faults.toml`, once, at 52d1d4ea. It had 11 cores, which it shared with other tests. **The run failed.**

| | Brindle | Cedar |
| --- | --: | --: |
| Payments, all acknowledged and ended once | 480,088 | 239,836 |
| Fast deposits, all filled | 57,103 | 28,362 |
| To a block, p99 of each minute that no fault touched | 12.3 to 13.3 s | 12.3 to 13.3 s |
| The same, in the two minutes about the leaders' freezes | 18.4 and 18.9 s | 12.5 and 23.3 s |
| The same, in the minute of the primary's loss | 13.0 s | 13.0 s |
| The same, in the two minutes about the reorg | 23.9 and 25.5 s | 23.6 and 13.5 s |
| The slowest acknowledgement | 27.2 s | 27.0 s |
| Violations of the kind `misreported` | 88 | 836 |

The violations are each route's last partial page of 1,000. The lab read only whole pages until the drain had ended, and by then the gateway had pruned those payments.
Their answers had the right ID and no time of creation, which the checker takes for a second payment. It found nothing else.

The lab now reads the last page as soon as it is old enough. The checker is unchanged. **The scenario has not been run since.**

## A tester's load under random faults

Seed 4107 of the independent load, at ab80eabf, with two routes, two fillers and three replicas on Patroni. Its 2,601 orders met 42 faults, and all ended. Nobody was paid twice.
Its checker still objects to [booth-3](bugs/booth-3.md), and to one order that ended as `filler_not_repaid`, which has no `source` and has paid no fee. The checker had to be changed so as not to stop at that.

Two earlier runs, of seeds 4107 and 41, never drained, at load averages of 100 to 390. The second has not been repeated.
