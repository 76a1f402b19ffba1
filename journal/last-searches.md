# The last searches

All ran at a12d2b85, beside CI, with a load average of up to 617.

**Chaos.** All 50 runs passed: `any` from seed 77200 (20), `theft` from 77300 (10), `timely` from 77400 (5), `gateway` from 77000 (10) and `gateway-sqlite` from 77100 (5).

**Fuzzing.** Sixteen fuzz tests of b079cf1f ran for 30 s each without a failure. Two old ones, of nodes' replies, got only 20 and 13 executions.

**Simulation.** Of 20,000 seeds from 77,000,000 and 5,000 from 1,077,000,000, **eight failed.** They have since been traced, and their histories are tests: five are [coordinator-110](bugs/coordinator-110.md), two [coordinator-113](bugs/coordinator-113.md) and one [sim-2](bugs/sim-2.md).
Replay one at 530cbd75 with `bin/trestle-lab sim --seed N --trace`.

```
seed 77000972 (storm): bad batch at tick 158: brindle block 158: execution reverted: AlreadyDeliveredInThisBlock(), and nothing since block 157, for which it was planned, explains that
seed 77006087 (deep reorg): false alarm at tick 60: The Vault consumed lane 0 up to entry 1, by 2027-01-16T07:25:26Z, but at its later block 38 (2027-01-16T07:25:30Z), brindle had only 0 entries in that lane, 0 of them final, although it had matched before.
seed 77007246 (storm): bad batch at tick 96: brindle block 89: execution reverted: AlreadyDeliveredInThisBlock(), and nothing since block 88, for which it was planned, explains that
seed 77008046 (storm): bad batch at tick 262: brindle block 261: execution reverted: NothingDelivered(), and nothing since block 257, for which it was planned, explains that
seed 77010576 (flood): bad batch at tick 112: brindle block 112: execution reverted: AlreadyDeliveredInThisBlock(), and nothing since block 111, for which it was planned, explains that
seed 1077003146 (storm under a tag): bad batch at tick 351: brindle block 349: execution reverted: NothingDelivered(), and nothing since block 346, for which it was planned, explains that
seed 1077004213 (tags differ): bad batch at tick 194: brindle block 194: execution reverted: AlreadyDeliveredInThisBlock(), and nothing since block 193, for which it was planned, explains that
seed 77012503 (storm): bad batch at tick 80: brindle block 80: execution reverted: AlreadyDeliveredInThisBlock(), and nothing since block 78, for which it was planned, explains that
```

## At 0ba49edd

Of 20,000 seeds from 940,000,000 and 5,000 from 2,040,000,000, **two failed.** Both were mistakes of the simulation ([seed-7](bugs/seed-7.md), [seed-8](bugs/seed-8.md)), and pass now.
Eleven more hit the limit on wall time while the search was suspended for five minutes, and passed when they were replayed. The 25,000 were not played again after those two corrections.

Before that, 7,700 seeds of 5e76665e to 29eeeae6 passed, and 5,000 of 1b945f56 found [seed-6](bugs/seed-6.md) in the coordinator.
