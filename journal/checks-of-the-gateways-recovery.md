# A second reading of the checks that changed with the gateway's recovery

The designs are [payments in doubt](payments-in-doubt.md), [noticing a loss](noticing-a-loss.md) and [damaged pages](damaged-pages.md). Each test and judge that changed since 47ddc915 was read beside its old text.

| Check | Change | Verdict |
| --- | --- | --- |
| The outside check's `dueEnds` | An order whose cancellation is refused may end as `order_expired` | **Was weaker, and is mended.** It excused any refusal, so a gateway that refused in good time and let the order lapse passed. The first refusal must now come after `valid_before` |
| Its `isBehindWindow` | A failure may come early once a number 64 higher is used | As strict as the promise. Only burns have numbers there, so ledgers cannot be mixed up, and the end's reason is still judged. It asks for a surviving block, not a final one, which the dispatcher's tests cover |
| Treasury and recovery tests that expected `voided` | They expect `in_doubt`, and settle | As strict. Each keeps its check of the recipient's balance, and the status before the decision is new |
| The two tests of erased instant payments | Moved, and expect a new payment | Stricter: they also check that no event takes the end back |
| `TestAnothersLikeBurn…` | Lost its case "long before", which was paid with no operator | A lost ability, which the design states. It gained a balance and a refused cancellation |
| `…LeftSendingIsMade` | Lost its case without logs | Weaker: `unpaid` with nodes that lack logs had no test, and had [a bug](bugs/warder-4.md). It has one now |
| `TestASnapshotIsNoticed…` | An expected failure became a test of paying once | Right, if ops-4b is a limit: see below |
| `TestALostOrderCounts…` | One note in `missing` became at least one | Right: a loss now gives one for each ledger |
| `roll_test.go` | Deleted | Two of its tests live on in `receipts_test.go`, and that of two standbys is a case there. The rest tested guesses that are gone |
| `TestAPromotedStandbyThatWasNotSynchronousIsNoticed` | Deleted | **A real loss of an alarm,** and no test replaces it: see below |

## The promoted standby, and ops-4b

The deleted test stopped the only replica, promoted a standby that lacked its last payment, and expected an alarm. 47ddc915 raised it from the new timeline.
A clean restart under Patroni without synchronous mode leaves the same facts in the database, so no rule can keep that alarm and cure [field-3](bugs/field-3.md) there. The choice is between stopping at every restart of such a server and missing this case.

What is missed is bounded by the links on Brindle: acceptances that no link has followed, and no payment that was made or end that was shown. A repeat pays once, and a look-up says that it cannot tell.
The setup that `init gateway` writes excludes it, and the doctor warns of any other. So this reading agrees that it is the same limit as [ops-4b](bugs/ops-4b.md), and that one disk cannot do better.
One answer there was still wrong, which was [the search by key](bugs/warder-3.md) after a recovery.

## What an independent test ran on the real programs

| Case | Result |
| --- | --- |
| 47ddc915 is killed with 30 payments under way, and upgraded. A reorg of Brindle alone drops all 70. The operator calls every one `unpaid`, twice, and then names the true ends. The database is emptied, and every request is repeated | On both databases all 70 were listed, `unpaid` was refused, and each recipient was paid once |
| The same on PostgreSQL, with the 50 instant payments erased for good | They were made good, were in doubt again after the loss, and were paid once |
| Four kills during SQLite's copy, and a limit on the size of files | The next start went on, and lost nothing |
| A flipped bit in SQLite's log | Refused, after [warder-1](bugs/warder-1.md) |
| An asynchronous standby is promoted while the replica that knows better is frozen | The thawed replica stopped both. After a recovery each of four keys had paid once |
| Zeros in the payments' table without `data_checksums`. With them, zeros in the statuses, and a flipped bit in the keys' index | 503, and nothing was paid again. With the last two, `gateway recover` exits 0, and the gateway stops again at the next request |
| The older cases guard-5, guard-7 to guard-9, ops-6, record-1 and record-2 | All pass. guard-6 cannot set itself up, since a second replica on SQLite refuses to start |
| A recorded load of 1,911 orders, with 32 faults and 19 reorgs | Nothing was lost or paid twice. Its checker is from 530cbd75, and flagged two things that are now documented |

Those two were 22 cancelled or refused orders that wait for their deadlines, and two answers that count confirmations from the height before a reorg to a shorter branch. The record shows that both heights had been reached.

A clock that jumps was not tried on SQLite. There it is the gateway's own, which libfaketime cannot move for a Go program, and the clock's tests run on PostgreSQL alone.
`unpaid` before a repair was tried only in the package's tests and the simulation.

A third reading checked the mended `dueEnds`. An order may expire in place of being cancelled only if no cancellation succeeded and the first was refused after its deadline. Without a recorded refusal, it must still be `cancelled`.
