Status: fixed
Test: go test ./internal/services/monitor -run TestANodeThatSpoilsEveryReadIsAskedTwiceASecond

# A flooding route cost the monitor and the API as much as their cores allowed

**What happened.** `TestSlowLyingAndFloodingRoutesCostTheMonitorAndTheAPILittle` failed once in CI, after 23.27 s. That is how long a whole run takes, so one of its last three limits failed:
400 requests a second, two cores, or 2 GiB. CI's summary showed only the test's first lines, so which one is not known. Two of them turned out to have little slack.

**The monitor.** Reading a head takes about 35 requests, and a failed read was repeated at every step, ten times a second. So the monitor's use rose with the CPU that it was given.
On shared cores it made 126 to 251 requests a second of the lying node, and took 0.7 to 1.4 cores. With priority over its neighbours it made 314, and took 1.82 cores of the two allowed. The test had been written on a busy machine.

After three spoiled reads in a row, a ledger's head is now read twice a second. The other ledger is checked and paused at the usual pace. That alone gave 79 requests a second and 0.6 cores.

**The API.** Thirteen runs peaked at 1,189 to 2,024 MiB, of the 2,048 allowed. A profile showed 5 GB of garbage in 16 s, four fifths of it buffers that doubled their way up to each long reply.

| Change, each on top of the last | Peak | Cores |
| --- | --- | --- |
| The gateway's ballast in place of a collector at 200% | 1,378 to 1,592 MiB | 0.6 to 2.3 |
| Buffers are kept for reuse, and a transaction's reply may have 4 MiB | 457 to 568 MiB | 0.2 |

With all of these the monitor takes 0.27 cores. The test's limits are unchanged. A failed tier's summary now shows each failed test's last messages, in place of its first.
