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

[schedule.mjs](../lab/outside/schedule.mjs) counts 2.5 cores for most stories, and 4 for those with more traffic or more readers. `surge` was [measured before](outside-gateway.md) at 10.
`peak` keeps its allowance, and it and the other stories were not measured. Each gets twice its count, so at most six play at once on 32 cores.
With these times, and guesses for the other stories, the whole check takes about 50 minutes. That and its load average have not been measured.

Pinning each story to its cores was built, and dropped without a comparison. What is late is one answer that needs a second of CPU, and shared cores have more to spare for it.
