Status: open
Test: go test ./internal/api -count 1 -run '^TestAnEventDoesNotNameAnEndThatALookUpWithholds$'

# Events and webhooks name the wrong end of a debt that a repair has struck by hand

**How it shows.** It breaks K5 and Q13, and is what the fixes of [clients-71](bug-clients-71.md), [api-88](bug-api-88.md), [api-87](bug-api-87.md) and [api-97](bug-api-97.md) leave.
In each case a look-up is a 503, and the last `final` that a new webhook or a replayed stream has for the burn is wrong. The money is right.

| After a strike by hand | The last `final` says |
| --- | --- |
| A forgery makes the burn good, and that is paid | `voided` |
| Then a second burn of 20 is struck, restored and paid | `voided` for it, and `released` for the first, of 10 |
| It was a successor's, and took the whole inherited debt | `owed` |
| It was a successor's, which then restored and paid the sum | `voided` |

A receiver that makes up for a `voided` payout would pay twice.

**Cause.** An event has the index's stage. Only `readPage` heeds `MayBeMadeGood` and checks a `Bequest`.

**Attempts.** These doubts can last for good, so waiting would stop every stream. Three ways to leave events out were built, and run against this test and the other tests of debts. None was kept.

| Leave out | What happened |
| --- | --- |
| Every event whose transfer has `MayBeMadeGood` or a `Bequest` | The four wrong ends go, but in three cases that burn has no `final` at all, even if it was paid, and in the first it ends as `owed`. A receiver that listens all along still ends with `voided`, which was true when it was sent |
| Those, and every event for the strike of a true payout | That receiver now ends with `owed`, for a burn that was paid. The rest is the same |
| Only the events for a settlement that is in doubt, or that strikes a true payout | No case ends as `voided`, but burns that were paid end as `owed`, and so does the one that a successor struck |

Each swaps a false end for another, or for none, and an event that is passed over never comes again. Each also loses a true event, and so fails `TestADebtThatASuccessorHasStruckIsNotCalledReleased`.
The cause is that a doubt can begin after the last event was sent, and no event takes a stage back.

**Left to try.** A new kind of event that withdraws a stage. It needs a phase of its own, and so a new form of cursor, and a new rule for receivers. Its ID must be the same in every index, so it has to be tied
to the block in which the doubt began. For a successor it needs the logs that [api-98](bug-api-98.md) needs. It must not bring back [api-103](bug-api-103.md).

**Test.** The four cases, as expected failures, through a webhook and the stream's reader, and the first again with a webhook that listens all along.
The four name only today's wrong end, so a fix must also be checked for a stale or missing one.
