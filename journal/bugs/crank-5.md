Status: fixed
Test: go test ./internal/tools/admin -run TestOneExecutorsCommandsFollowEachOtherAcrossRoutes

# With one executor for two routes, half of a command's Safe files reverted

**Found by** an independent tester of 0.4.0.

**How it showed.** Of the four files of `admin disconnect`, the second and the fourth reverted with `HistoryMoved`, and one direction stayed connected.

**Cause.** Each command names the history that its executor has before it. That was tracked for each route's contract, and two routes' Vaults can share an executor.

**Fix.** It is tracked by chain and executor.
