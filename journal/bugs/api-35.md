Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestAFewClientsCannotTakeAllOfTheNodes$'

# Two clients could use up all of `node_rate`

**How it showed.** Beside two clients that asked as often as they could, a third that asked twice a second had 59 of 120 lookups refused.

**Cause.** Each client may use half of the shared rate, and nothing was kept for the rest.

**Fix.** A client's first two requests a second, a 25th of `node_rate`, may empty the shared bucket. Any other, also a denial that has waited for its block, must leave half of it.

**Test.** That load against the limiter, from 1, 2 and 20 clients, some of whose requests queue as denials do. The nodes must not get more than the rate. It failed without the fix.

**Cost.** Busy clients share a burst of 50 requests, where it was 100. Someone with 25 addresses can still use up the rate, as with any limit by address.

**Tried against it.** A first version let denials into the reserve, and the case of 20 clients failed.
A second reading found that the modest share did not get a denial past the queue of denials, which was [api-39](api-39.md).
