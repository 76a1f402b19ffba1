# The cores that the outside check uses

Most stories were given two cores, and the whole check took the load average to 343 on 32. They were then measured one at a time on four cores of a virtual machine, from `/proc`, every second.
Its host took 0.6 to 1.7 of those cores, so they were nearly always full, and each figure is the least that the story wants.

| Story | Cores used | Threads ready to run | Played for | Judged in |
| --- | --- | --- | --- | --- |
| `upheaval` | 2.3 | 14 | 6.1 min | 0.5 min |
| `repeats` | 2.1 | 14 | 4.1 | 0.5 |
| `amnesia` | 2.3 | 12 | 6.9 | 0.8 |
| `obstacles` | 2.5 | 14 | 4.9 | 0.8 |
| `gateway` | 2.4 | 15 | 7.8 | 2.7 |
| `fees` | 2.5 | 14 | 7.3 | 2.9 |
| `outages` | 2.3 | 14 | 4.5 | 5.6 |
| `partitions` | 2.6 | 14 | 7.4 | 1.5 |
| `laggards` | 2.8 | 12 | 4.9 | 0.8 |
| `payroll` | 3.0 | 18 | 3.9 | 0.8 |

Half of that is the 18 nodes. No story took over 5.2 GB of memory.

The first schedule counted 2.5 cores for most stories and 4 for the busier ones, and gave each twice that. A whole run then took 43 minutes. Six more plays were sampled every 30 s, on 12 cores that were nearly full:

| Story | Cores under traffic | Minutes, with the judging |
| --- | --- | --- |
| `theft` | 2.3 | 10, of which the admin's waits for final blocks are 5.5 |
| `move` | 2.5, and 0.75 in its wind-down | 9.3 |
| `repeats` | 2.3 | 4.7 |
| `gateway` | 3.6 | 11, and 9 once its last cancellations went together |
| `payroll` | 3 to 5.5 | 3.3 |

Judging takes 1.3 cores, and no promise times it. So [schedule.mjs](../lab/outside/schedule.mjs) counts 2.5 or 3.5 cores under traffic, 10 for `surge` as [measured before](outside-gateway.md), 2 while a network drains, and 1 once the watchers have left.
The longest stories start first, and 12 s apart, since most late answers were look-ups of the 3,000 mints with which each story begins.

A simulation of that schedule on 32 cores, with guessed times for the stories that were not played, gives 48 minutes if each story gets twice its cores, 44 at 1.8, 39 at 1.6 and 37 at 1.5.
The check now uses 1.5, which leaves a third of the machine spare. Whether that makes more answers late has not been measured. `HEADROOM=2` is the old margin.

Pinning each story to its cores was built, and dropped without a comparison. What is late is one answer that needs a second of CPU, and shared cores have more to spare for it.
