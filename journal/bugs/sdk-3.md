Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKAnswersForTheOrder$/^dropped_proposal$'

# The SDK waited for ever on a wallet's dropped proposal

**How it showed.** `send` through a contract account never returned if the proposal was dropped, and neither did it for a wallet's
transaction that was stuck in the mempool. The manual admitted the first.

**Cause.** The hash of a proposal cannot be looked up, so it was taken to be pending for ever.

**Fix.** After ten minutes the call ends with an `UnconfirmedError`. Calling again is safe.

**Test.** An account takes the call and never carries it out, while the clock is moved on. Without the fix, only the test's signal
ended the call.

**Cost.** A multisig that takes longer has to call again, which proposes again unless the first has been carried out. Only one can
pay.

**Tried against it.**
A second reading found that the ten minutes never ran out on a ledger without empty blocks ([sdk-7](sdk-7.md)).
