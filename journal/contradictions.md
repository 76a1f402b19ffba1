# Where the manuals disagreed

A review of 530cbd75 found 21 places where two documents contradicted each other. The rule was that the stronger promise stands. Four do not hold in full yet.
A second reading adds that in 5, 7, 8, 9 and 18 the weaker sentence stood, and that half of 17 is not settled.

| | The promise | Outcome |
| --- | --- | --- |
| 1 | A node that hangs delays no answer | Fixed: [check-3](bugs/check-3.md), [check-3b](bugs/check-3b.md) |
| 2 | `failed` and `cancelled` never change | Fixed: an end is shown only once a later transaction is final, so a database that lacks it is noticed |
| 3 | A payment that waits holds up no other | Fixed: [queue-1](bugs/queue-1.md), [queue-2](bugs/queue-2.md), [queue-3](bugs/queue-3.md). **In part** within one sender's window of 64, which the contracts enforce: [queue-4](bugs/queue-4.md) |
| 4 | A gateway notices an old database | **In part:** [ops-4b](bugs/ops-4b.md) |
| 5 | All but keys and the gateway's database is rebuilt | The runbook now also lists payrolls' results |
| 6 | A rebuilt index loses nothing | Fixed: [ops-6](bugs/ops-6.md) |
| 7 | P3 needs only honest signers and a sound dollar | It holds for the bridge's own token. No contract of ours can stop an issuer's other minters, and the README now says so |
| 8 | Burns are paid whatever the issuer does | The sentence belongs to a table of ways to stop the token, and now says so. For an issuer's own mints, see 7 |
| 9 | No command runs after a later one | The changelog had left out pauses and cancellations, which must not be voidable |
| 10 | A paid debt's stage | A misprint |
| 11 | A monitor that returns checks all that it missed | Fixed: [monitor-85](bugs/monitor-85.md). Some early deliveries leave no proof |
| 12 | The monitor pauses no honest bridge | **In part:** [deliver-3b](bugs/deliver-3b.md), [tips-5](bugs/tips-5.md), and settings or a clock that are wrong |
| 13 | Nothing moves in a pause | Nothing is minted or paid out. Version 1's handover moves dollars between the bridge's own contracts |
| 14 | When a signer waits for Brindle | limits.md had left out two cases |
| 15 | The bridge catches up when the caps lacked room | Fixed: [contracts-10](bugs/contracts-10.md) |
| 16 | One current node is enough to be on time | **In part:** [coordinator-112](bugs/coordinator-112.md) |
| 17 | The defaults carry a bridge through Amsterdam | They do in `make test-real`, so the changelog's step is gone. They suit small blocks too, since a batch keeps within the block's gas limit ([coordinator-54](bugs/coordinator-54.md)) |
| 18 | A webhook's body is at most 20,000 bytes | The changelog had left out a single larger event, which cannot be divided |
| 19 | The admin can do anything | Through signers that it appoints, as the runbook now says |
| 20 | An incident needs a cure | The runbook had left out `unverified` |
| 21 | The gas of a change of lane | A misprint |
