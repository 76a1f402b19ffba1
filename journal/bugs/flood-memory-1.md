Status: fixed
Test: go test -C lab ./e2e -run TestSlowLyingAndFloodingRoutesCostTheMonitorAndTheAPILittle

# One route's flooding node could take gigabytes of an API replica

A route's only node answered every call with 60 MiB, while visitors asked that route for 20 quotes a second. The replica, which serves every route, reached 4,395 MiB in about 15 s, and the monitor 957 MiB.

**Cause.** Only two replies at a time were read beyond 4 MiB, but any number could wait there with their first 4 MiB in memory. Each quote with a recipient added some.

**Fix.** A second gate lets 16 replies at a time past 128 KiB, and the reply to a call or for an account's code may have 4 MiB at most. With visitors also asking for unknown hashes, the replica then peaked at 1,112 MiB and 0.4 core, and the monitor at 308 MiB and 0.8 core.
A slow, a lying and a flooding node each got under 130 requests a second from either. The healthy route's deposits showed as minted meanwhile, and its counterfeit was paused within 30 s.
