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
| [attest-6](bugs/attest-6.md) | It holds for the two caps. Undoing the limit on refunds was right, since that harmed honest users, but it proves no limit impossible. The expected failure shows only the two caps |
| [attest-4b](bugs/attest-4b.md) | It named a fix that was untried, and has since been fixed |
| [tips-5](bugs/tips-5.md) | It holds for a monitor that reads only its node. One that also read the signers' feeds could see a fourth signature, which three keys cannot make. That is untried |
| [pay-6b](bugs/pay-6b.md), [desk-1](bugs/desk-1.md), [desk-7](bugs/desk-7.md) | Rejected in part, and since fixed as [slip-4](bugs/slip-4.md), [slip-1](bugs/slip-1.md) and [slip-3](bugs/slip-3.md). A row whose other reading is no payment may stand |
| [sdk-instant](bugs/sdk-instant.md) | It holds for a look-up. A replica also misses what it has yet to index |
| [known-4](bugs/known-4.md) | It shows a trade, and no impossibility: a reader could walk the headers, or say that it cannot tell |
| [guard-1b](bugs/guard-1b.md), after [till-3](bugs/till-3.md) | It holds, except that an old payment whose key is still stored could be told apart |
| [ops-4b](bugs/ops-4b.md), [yard-12b](bugs/yard-12b.md) | They hold for the restore of a whole disk, and for orders already sent. Both are rightly open |
| [use-3b](bugs/use-3b.md), [known-10b](bugs/known-10b.md) | They hold. But it is a choice not to record a `forbidden` or invalid request, and to keep a bad request's other payments waiting |
| [yard-1](bugs/yard-1.md) | Too wide when it was read, before [till-1](bugs/till-1.md). A dropped transaction that a node includes after the repair was not shown to be unfixable: an empty batch with its link, sent in the pause, might shut it out |
| [yard-2](bugs/yard-2.md), [yard-8](bugs/yard-8.md) | They hold |

## The tests that changed with the contracts (2fb05961)

| Test | Verdict |
| --- | --- |
| Every contract has 300 bytes to spare, and not 2,000 | **Too wide.** Only the Vault and the Minter need less. The other fourteen have their limit back |
| Since then, the Vault and the Minter have 20 bytes to spare, and not 300 and 1,400 | **Weaker.** It is the cost of [yard-1c](bugs/yard-1c.md) and [attest-4b](bugs/attest-4b.md). Both still fit every ledger's limit |
| A mint to a returning holder may take 8,520 gas, and not 8,500 | It records the fix's cost, with 10 to spare |
| The coordinator's tests of stuck lanes | Stricter in using the real coordinator, and right to ask only for lane 2, since demand exceeds the cap. **But the refund's test had gained a day.** The refund must again be paid by the old time, and is |
| A paused move refunds its deposit | It follows from the greatest lifetime, and is a cost of it. `Previous.t.sol` still mints a deposit across a move |
| The deposit that never fits meets more traffic | As strict. At the old rate it now fits |
| The invariants | As strict. The books work out shares and expiry themselves, and no share may exceed the cap. The longer run and the forced recovery only reach the cases that are required |
| The simulation accepts `NothingToClaim` | Only after a race, as for a reservation |
| The thief on stock geth offers 2,000,000 gas, and not 1,000,000 | As strict, by reading. A first mint there now needs more. Each ledger must still be robbed, and paused within 30 s |
| The largest transfer, the wind-down's rounding, and the drill of a move | Stricter |

## The tests of the clients and the gateway, from b5bce9ae to e3056a09

Two other readings, of the diffs alone, found none of these weaker. Three show a cost of their fix:

- `80,102` in a payroll is refused, since it reads both ways.
- An SDK client with neither an API nor a node of Brindle cannot deposit a text.
- The scene of an instant payment passes `minBlock`, so it does not cover a replica that is a block behind.

## Where the manuals disagreed

In these rows of [contradictions.md](contradictions.md) the weaker sentence stood, and the product did not change.

| Rows | Verdict |
| --- | --- |
| 7, 18 | **Weaker,** and unavoidable. No contract stops another minter, and one event cannot be divided |
| 5 | **Weaker.** Payrolls' results need a backup, for the part of [known-2](bugs/known-2.md) that cannot be fixed |
| 8 | **Weaker, by choice.** After an issuer's own mint, a burn that was already made may get only a share |
| 9 | **Weaker, by choice.** A late pause or cancellation can delay, and moves no money |
| 17 | Half is settled. The defaults still do not suit a ledger whose blocks are smaller than a delivery |
| 10, 13, 14, 19, 20, 21 | No user loses anything |

`TestSignaturesOfAHeightThatAnotherLaneHasPassedCount` failed once under the race detector, with "2 of 3", while the host took 60% of every core. By reading, a feed missed the 25 ms that a status gives it. A second reading found retries weaker, so the test lists two more signers that are down, and the status waits for all three.

The same reading accepted [checks-16](bugs/checks-16.md), and only the thief's creditor may now need several calls. It notes that `TestTheftThatBeginsWhileTheTokensLogsAreReadIsPausedInTime`, which now runs beside others, reads a real deadline, so load makes it more lenient.

## The checks that changed when a repair began to end signed orders (bf525d5d)

A review found the first two weakened. A second reading found the mended checks stricter, although `exodus` does not follow the old orders to their expiry.

| Check | Verdict |
| --- | --- |
| `submitAgain`, in `theft` | **It was weaker,** since it signed each order again without trying the old one. One relayer now sends the old order and then the new. `repairEndsOrders` requires that no old one passes on any branch, and that each ledger refuses an unpaid one while it runs. `endedOnce` still requires that each is paid once |
| `exodus` | **It was weaker,** since its payments began after each repair. They begin before it again, at the old rate and for the old time. An exit that waited across a repair used to be paid. As [gateway.md](../docs/gateway.md#sponsoring-customers) now says, it must stay unpaid and `queued` as `order_refused`. Its customer signs a new order in the same pause, which must get its share. The old orders last an hour, so the story does not see them expire |
| `SizeTest` | **Looser.** It asks for 20 spare bytes in the Vault and the Minter, and not 300 and 1,400, since [yard-1c](bugs/yard-1c.md) and [attest-4b](bugs/attest-4b.md) used that room. The ledger's limit of 24,576 bytes is still tested, and the other fourteen contracts still need 2,000 to spare |
| The lab's load | Unchanged. Its customers sign with `batches` = 0, which a repaired ledger refuses. No scenario has a verb that repairs, and the drills that repair under this load have no gateway, so none can reach that |

The judge of silence also changed after the first run of that `theft`: it no longer expects a replica to have indexed a forged delivery ([check-21](bugs/check-21.md)). A second reading found that sound.
