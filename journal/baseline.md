# The baseline

The tag `baseline` is commit `ad35778c74972a742a03b59ee7bd50743e02ae40`: the first with a signer and a coordinator,
and the first on which `trestle-lab run lab/scenarios/peak.toml` was tried. It passed, and nothing had been tuned.

One run, on a 32-core machine that was also compiling and running tests (load average 20 to 36).
Real block times, 23 processes, signer-4 killed and signer-5 frozen. 90,629 deposits and 90,346 burns were
scheduled, and all of them ended: 103 deposits refunded, and 111 burns recorded as owed.

| From finality | p50 | p99 | max |
| --- | --- | --- | --- |
| Mint | 2.03 s | 4.41 s | 4.41 s |
| Release | 6.88 s | 12.84 s | 12.88 s |

| Process | CPU over the 676 s | Peak memory |
| --- | --- | --- |
| Signer | 12 s | 81 MiB |
| Coordinator | 24 s | 81 MiB |
| Ledger node | 63 to 172 s | 596 to 1,283 MiB |

The p99 of mints is their maximum, because all of an Ashgrove block's deposits become final together and there are
only 25 such blocks: the worst block's second batch is more than 1% of all mints. The same run shows the floor.
Once traffic had stopped and Ashgrove's blocks were empty, the last seven full blocks' deposits took 1.9 to 2.1 s.
So what lies above the floor comes with the *newest* block being full, and not with the deposits being delivered.
