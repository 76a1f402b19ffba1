Status: fixed
Test: go test ./internal/plumbing/webhook ./internal/services/gateway/notify -count 1 -run '^(TestARefusedRequestHoldsUpOnlyItsOwnSubjects|TestARefusedRequestIsKeptAsideAcrossATakeover)$'

# One webhook request that kept failing held up all others, and stopped pruning

**Found by** an independent review of docs/limits.md.

**Cause.** A webhook's position moved only once the receiver had taken a whole round.

**Fix.** A gateway sets aside a request that has been refused five times, and the later events of its payments. They are stored with their IDs and bodies, in the commit that moves the position,
and are tried again in order. So other payments' events go on, and so does pruning.

**What cannot be fixed.** With one connection, all events are promised in order, so none may pass a refused one. The API promises that an event with `hashes` comes after all earlier events and before all later ones,
and sends one every eight blocks. A late event that followed the list which voids it would count as valid again. So nothing can pass there either.
A receiver that takes nothing needs all its events kept, or some lost. The alert `WebhookBehind` reports each case.

**Test.** Both fail with the setting aside turned off. An independent test on the real programs found [reread-1](reread-1.md) and [reread-2](reread-2.md), and a reading found [known-10b](known-10b.md).

**Cost.** One more table, by a migration. The first refused request still holds up the others for about 5 s ([reread-2](reread-2.md)). A request that was set aside during a receiver's outage can come up to a minute after its recovery.
