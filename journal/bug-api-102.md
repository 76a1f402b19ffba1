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

**Fix.** None was tried. These doubts can last for good, so waiting would stop every stream. Leaving the event out would not take back a `voided` that was sent at the strike, before there was a doubt.
It takes a new kind of event that withdraws a stage, and for a successor the logs that [api-98](bug-api-98.md) needs. It must not bring back [api-103](bug-api-103.md).

**Test.** The four cases, as expected failures, through a webhook and the stream's reader. A receiver that listens all along was not tried.
