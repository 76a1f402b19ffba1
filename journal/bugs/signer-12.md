Status: fixed
Test: go test ./internal/services/signer ./internal/services/api -count 1 -run '^Test(NodesThatAreDelayedAlikeDoNotPassForCurrent|ASignerWithAFastClockKeepsUpIfItsHeightDoes)$'

# A signer whose two nodes were delayed alike said that it had caught up

**How it showed.** In a second reading of [A20](A20.md). With both nodes five minutes late, as behind one slow link, the feed said `signing`
and `/readyz` said ready after `max_head_age`, so no alert fired.

**Cause.** That looks exactly like a fast clock, and the signer assumed the clock.

**Fix.** It still signs, which is safe because finality is counted in blocks. But it shows `abstaining`, with a reason that names both causes.
The API can tell them apart by the feed's height, so it still counts a signer whose only fault is its clock.

**Test.** Without the fix the signer said `signing` after 61 s.

**Cost.** A signer whose clock is over `max_head_age` fast is not ready until the clock is set, and counts as out for `QuorumAtRisk`.

**Tried against it.** It has signed all that is final on its node meanwhile, and says `signing` at the first current head.
A second reading, by reading and by its tests, found that coordinators and the API still take its signatures, and that its reason is not cut short.
