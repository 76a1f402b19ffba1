Status: fixed
Test: node lab/outside/check.mjs amnesia

# The outside check expected `cancelled` of an order whose cancellation was refused

**Found by** `amnesia`: four orders "that were being cancelled" ended as `failed` with `reason_lost`. A second run on 47ddc915 gave one more, whose record shows all of it.

| Second | What the gateway said |
| --- | --- |
| 0 | nothing: it was killed as the order was sent. The order lasts 45 s |
| 53 | `queued`, after the recovery, which takes an expired order in case it was paid |
| 60 | `failed`, `order_expired` |
| 64 | 409 `not_cancellable`, to the first request to cancel it |
| 113 | `failed`, `reason_lost`, after the second loss |

**Cause.** The judge. All of those answers are true, but it demanded `cancelled` of every order that the story meant to cancel.

**Fix.** If the gateway refused the cancellation of a customer's order, the judge demands `failed` with `order_expired` in its place. It already checks that no failure comes before `valid_before`. The same record passes with that.

**The product** had a way to the same end, which the trace found: [amnesia-2](amnesia-2.md).
