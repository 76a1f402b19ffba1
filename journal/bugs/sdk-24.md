Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKSeesItsOwnPayment$/^replicas_that_cannot_tell$'

# On an idle ledger, a replica that was behind kept `wait` from giving up

**How it showed.** In a second reading of [sdk-23](sdk-23.md). The first replica says "Nothing was found so far" of a lost transaction, and the second is behind. `wait` never ended.

**Cause.** When every replica refuses, the caller got the last one's refusal, and the order did not change.

**Fix.** That 503 is preferred to other refusals. An answer still goes before it.

**Test.** The two replicas, in both orders. Without the fix the wait went on.

**Cost.** None.

**Tried against it.** A second reading ran the test, and read that an answer from a replica that is behind still goes first.

**Since then.** A replica answers 404 at once, with its blocks, so a wait needs no rule for one that awaits a new block.
