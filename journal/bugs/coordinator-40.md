Status: fixed
Test: go test ./internal/chain/txmgr -count 1 -run '^TestGroups(SurviveLossesAndRestarts|DoNotBidAgainstThemselvesAtAHighBaseFee)$'

# Over a lossy link, groups of batches bid against themselves

**How it showed.** In a second reading of [coordinator-25](coordinator-25.md), a sender put 70 calls into a model mempool in groups, with a restart on the way, and cancelled them. With a tenth of the requests and of the replies lost,
the highest tip in 100 runs was 15 gwei, where 1 gwei was the going rate. With a fifth lost it was 99 gwei, and with three tenths it was `max_fee_gwei`.

**Cause.** Those that the node had accepted behind a failure were replaced by the next group, for an eighth more, and again at each failure.

**Fix.** If the next group has the very same call for that nonce, and its fees are still the going ones, it goes again unchanged.

**Test.** That run, with a round of fee bumps too. Without the fix it failed at the second seed.

**Cost.** None.

**Tried against it.** 400 seeds, in which the highest tip of the first run fell to 2.7 gwei. A batch that is planned differently the second time still costs an eighth more.
A further reading found that the fix did nothing at the high base fees that groups are for. The max fee is then held to two thirds of its ceiling, so it never counted as the going one, and at 200 gwei the tip reached `max_fee_gwei`.
The comparison is now with what a new transaction would offer. `TestGroupsDoNotBidAgainstThemselvesAtAHighBaseFee` failed without that.
A last reading, of that change alone, found nothing.
A later attack sent 100 calls as a coordinator does, one alone and then a group, with up to three tenths lost, five base fees, drift, and a node that forgets. Every call that was reported as sent was in the mempool.
It found that a stranded call was still replaced when it went alone. At 380 gwei of a `max_fee_gwei` of 500, one replacement takes the tip to that limit. Such a call now goes unchanged too, and the test's case of 380 gwei failed without that.
If the base fee also moves, from 330 gwei, replacements are needed and the tip still reaches the limit, as it is meant to where an offer cannot be replaced again. At 250 gwei or less no tip exceeded 2.2 gwei.
In a second reading of the call that goes alone, the test failed without that change. The package passed under `-race`, and the outside check's `fees` story on real processes, at base fees up to 650 gwei.
