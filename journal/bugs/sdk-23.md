Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKSeesItsOwnPayment$/^replicas_that_cannot_tell$'

# On an idle ledger, `wait` never gave up on a lost transaction

**How it showed.** In a second reading of [api-27](api-27.md). While either ledger makes no blocks, the API answers 503 where it gave a 404, and `wait` took that for an outage.
The 503 also said that the replica was behind, which the web app showed.

**Cause.** Only a 404 ended the wait for a transaction that the API has never seen.

**Fix.** That 503 now begins "Nothing was found so far". After three minutes without a find, the next one ends `wait` with an `UnconfirmedError`. Other 503s do not.

**Test.** A replica that is behind for 400 s, and then gives that answer. Without the fix the wait went on. The second scene covers api-27's longer timeout.

**Cost.** A replica that is cut off for three minutes can end the wait in the same way. The error only says to send the order again, which is safe.

**Tried against it.** By reading, `pay` asks its own node whether the transaction stands, so it did not hang.
A second reading, by reading, found that any answer that has the transaction restarts the three minutes, so slow finality cannot end a wait, and that
the error's advice keeps the reference, which pays once. It found [sdk-24](sdk-24.md).

**Since then.** A replica answers 404 at once, with its blocks, so a wait needs no rule for one that awaits a new block.
