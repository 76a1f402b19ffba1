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
