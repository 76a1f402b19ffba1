Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKAnswersForTheOrder$/^stuck_nonce$'

# The SDK waited for ever, in silence, behind an earlier run's stuck transaction

**How it showed.** It was found by reading. If the base fee outgrows a transaction that an earlier run left in the mempool, a
retry takes the next nonce, and raises its own fee to no effect.

**Cause.** A call watched only its own transaction.

**Fix.** When an earlier nonce has held it up for 50 blocks, the call ends with an `UnconfirmedError` that names that nonce. It
does not replace that transaction: no standard call shows what it is, and it may be another program's. So the payment still waits
until the fee falls or somebody replaces it.

**Test.** A node reports one more pending transaction than it ever includes. Without the fix, only the test's signal ended the
call.

**Cost.** None.

**Tried against it.** Nothing more.
