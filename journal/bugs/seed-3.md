Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestSeedsThatOnceFailed$/^(910008645|910019707|910024104|920007770|920018551)$'

# The simulation fails five sound histories

**Found by** two searches of 25,000 seeds.

| Seed | What happened | Correction |
| --- | --- | --- |
| 910008645 | Another coordinator's claim took the caps' room between two batches, so the third met a cursor that was too low | That claim explains `MissingEntries`, as it did `NothingDelivered` |
| 910019707 | A batch that was sent by the ledger's schedule met another's turn. The Slot names only the next block's holder | That explains `BlockReserved`, as a distant coordinator's early batch did |
| 910024104 | The simulated node panicked at a bundle of calls, which has no recipient | It runs the bundle |
| 920007770 | A claim that would have enlarged another waited out a halt, and a claim can grow only in its first hour | A late block explains `NothingToClaim`, if the claim succeeds in it at the planned time |
| 920018551 | After a shorter branch, a large release in flight no longer fitted the next block, so a smaller one was sent behind it. The block came late, and the large one took the room. Waiting would have delayed the small one | That explains `NothingDelivered` at the Vault |

A second reader confirmed the first three, and had the first narrowed to a claim that left less room than planned. Another confirmed the last two, and had that of `NothingToClaim` narrowed to the claimed lane, which `lab/sim/claim_test.go` checks.

**Cost.** None.
