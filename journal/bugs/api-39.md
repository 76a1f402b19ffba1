Status: fixed
Test: go test ./internal/services/api -count 1 -run '^Test(AFloodOfLookUpsIsAnsweredWithinTheNodeRate|AFewClientsCannotTakeAllOfTheNodes)$'

# A few clients could turn everyone's denials of a hash into a 429

**How it showed.** In a second reading of [api-35](api-35.md). Ten clients ask for unknown hashes, within `node_rate` in all. Another asks for one, waits for the block, and gets a 429
where a 404 was due. Over six slots, two clients that asked as often as they could had 5 of a third's 40 such lookups refused. No answer was wrong.

**Cause.** Denials queued in order of arrival for their half of `node_rate`. Those of one slot also spent a client's modest share at once, which left none for its next lookup.

**Fix.** A client has one denial at a time in that queue, so clients take turns. A denial leaves the last token of the modest share, and may use the share as it refills.

**Test.** Both loads, against the limiter. Both failed without the fix.

**Cost.** None. Beside 20 clients that flood it with denials, a client gets about one a second.

**Tried against it.** Forty runs each beside 2, 6 and 20 clients that ask for denials, for other lookups, or for both, and none of the modest client's lookups was refused.
A first version had all denials poll for their turn, and still refused one.
A second reading, of the change alone, found nothing.
A third played 120 loads against the limiter: 2 to 23 clients that flood it with denials, other lookups, both, or bursts in step, at a `node_rate` of 10, 50 and 200, with blocks 3 s late. A client that asked once a second
(at 10, every two) was never refused beside 2 or 6, and the nodes never got more than the rate. At 50 and 200 it lost 1 or 2 of 88 first requests to bursts of 20 or more clients, and no denial that had waited.
At 10 it lost up to a quarter beside 13 or more, since a share is at least one request a second. The manual now says so.

**Since then.** A denial now needs no node, so it is never a 429.
