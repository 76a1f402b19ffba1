# Checks that have changed since 530cbd75

Each verdict is from an independent reading. "Not read" means that nobody but its author had checked the change.
The rows that are weaker or unread have [since been read, and mended](changed-checks-after-failures.md#since-530cbd75).

| Check | Verdict |
| --- | --- |
| The tests of the first fixes to payrolls and the SDK | None is needlessly weaker. Later changes were not read |
| The coordinator's tests of a liar and of a lagging signer, and the planted bugs' patterns | As strict, or stricter |
| The expected failure of [coordinator-110](bugs/coordinator-110.md) | It no longer played seed 203007, which is now among the seeds that once failed |
| The simulation's oracle, on batches that meet in an overdue block | The old check was wrong, and the new one too wide. It now also demands a backlog, eight even heads and at most four batches in flight. It still does not ask whether the earlier late batch was priced out or in a contest |
| That oracle, on transactions that a coordinator skips ([coordinator-104](bugs/coordinator-104.md)) | Too wide. It no longer excuses one that the same process knows to be pending, and the restart histories bound their reverts. Neither narrowing has been read again |
| That oracle, on a lost burn ([sim-2](bugs/sim-2.md)) | The old check was wrong, and the new one is as strict |
| The tests of late and false tips | As strict, but that a minority's word now counts up to the bound of [coordinator-77](bugs/coordinator-77.md). None lagged by two blocks, which hid [tips-1](bugs/tips-1.md). A cheap tenth behind a dear crowd is untested |
| The restart histories, and `TestARivalsDeliveryProvesNothingAfterAReorg` | Stricter |
| `TestAWindDownPausesNothing` and `TestMonitorThatFallsBehindSaysSo` | **Less strict.** They set `max_unverified` for a stuck node, because the default of [known-7](bugs/known-7.md) pauses there |
| The gateway's tests that expected an order to end at once | Most follow from the rule of [guard-3](bugs/guard-3.md) |
| The outside judge, on orders that are set aside | **Called too wide,** since it takes them for ended. It does require an end after an order's deadline, and that has to be read again |
| The judge of `TestEveryPaymentIsPaidOnceThroughFaults` | **Too wide.** It revokes withheld orders without first requiring that they are not yet `cancelled`, so it cannot see guard-3 |
| The outside judge, on confirmations and silence after a shorter branch | Too wide, and since narrowed as the reading asked |
| The lab's checker and load, and the outside judge for check-1 | Strict enough. The first two do not follow a declined order to its end |
| The outside judge, for check-2 and check-4, and the story of check-5 | No verdict yet |
| The API's tests that expected `held` or a 404, and now expect a 503 | Not read |
| The SDK's scenes near the daily cap ([clients-104](bugs/clients-104.md)) | Not read |

## Claims that a part of a bug cannot be fixed

| Entry | Verdict of an independent reading |
| --- | --- |
| [known-1](bugs/known-1.md), [deliver-3b](bugs/deliver-3b.md), and the equal burns of [known-6](bugs/known-6.md) | The argument holds |
| [ops-4](bugs/ops-4b.md), [pay-6](bugs/pay-6b.md), [guard-1](bugs/guard-1b.md) | Fixes are left to try, so those parts are open |
| [known-2](bugs/known-2.md) | It holds for rows that are pending elsewhere. Version 1's logs could still be searched |
| [known-10](bugs/known-10.md) | It holds for the order. Copying undelivered events aside could still free pruning |
| [use-3](bugs/use-3.md) | It holds for the clients. The gateway could record a refused key, so that the refusal lasts |
| [coordinator-112](bugs/coordinator-112.md) | It holds only for a lag of about one block, and for the first block that is lost. The entry now claims no more, and longer lags are fixed |
| The limits of [coordinator-91](bugs/coordinator-91.md) and [coordinator-72](bugs/coordinator-72.md) | The first holds where the other nodes are down. The rest are choices, which cost only gas |
| The limit of [known-15](bugs/known-15.md) | The argument holds |
