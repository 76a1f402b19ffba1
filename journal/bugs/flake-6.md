Status: fixed
Test: go test ./internal/services/monitor -run TestANodeThatSpoilsEveryReadIsAskedTwiceASecond

# A monitor asked a lying or flooding node as fast as its cores allowed

**What happened.** `TestSlowLyingAndFloodingRoutesCostTheMonitorAndTheAPILittle` failed once in CI, after 23.27 s. That is how long a whole run takes, so one of its last three limits failed:
400 requests a second, two cores, or 2 GiB. CI's summary showed only the test's first lines, so which one is inferred.

**Cause.** Reading a head takes about 35 requests, and a failed read was repeated at every step, ten times a second. So the monitor's use rose with the CPU that it was given.
On shared cores it made 126 to 251 requests a second of the lying node, and took 0.7 to 1.4 cores. With priority over its neighbours it made 314, and took 1.82 cores of the two allowed. The test had been written on a busy machine.

**Fix.** After three spoiled reads in a row, a ledger's head is read twice a second. The other ledger is checked and paused at the usual pace. The test's limits are unchanged.
A failed tier's summary now shows each failed test's last messages, in place of its first.
