Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKAnswersForTheOrder$/^old_head$'

# The SDK gave a balance from a node that was not current

**How it showed.** `balance` answered from a head of any age, so a node that was cut off gave an old balance as the present one.
It was found by reading.

**Cause.** Nothing looked at the head's time.

**Fix.** It reads at a block that is at most `maxHeadAge` old, 60 s by default, and otherwise throws that the balance is not
known.

**Test.** The clock is moved ten minutes past the head. Without the fix, `balance` answered.

**Cost.** One more request. The web app shows no balance if the ledger is idle for a minute, or the visitor's clock is that fast.

**Tried against it.** Nothing more. The SDK has one transport for a ledger, so it cannot compare nodes.
A second reading found the same old balance in the refusals of `send` ([sdk-6](sdk-6.md)).
