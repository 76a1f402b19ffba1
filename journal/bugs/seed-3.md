Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestSeedsThatOnceFailed$/^(910008645|910019707|910024104)$'

# The simulation fails three sound histories

**Found by** a search of 25,000 seeds.

| Seed | What happened | Correction |
| --- | --- | --- |
| 910008645 | Another coordinator's claim took the caps' room between two batches, so the third met a cursor that was too low | That claim explains `MissingEntries`, as it did `NothingDelivered` |
| 910019707 | A batch that was sent by the ledger's schedule met another's turn. The Slot names only the next block's holder | That explains `BlockReserved`, as a distant coordinator's early batch did |
| 910024104 | The simulated node panicked at a bundle of calls, which has no recipient | It runs the bundle |

A second reader confirmed all three, and had the first narrowed to a claim that left less room than planned.

**Cost.** None.
