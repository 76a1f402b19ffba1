Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestASenderCannotDrainItsSponsor$'

# A gasless sender could drain its sponsor's coin

**How it showed.** A contract account accepted any signature while the price of gas was zero, as it is in an estimate, and none in a block. Given its
authorization, the SDK's `submit` and Go's `Submit` each paid for 60 reverted transactions in 60 s, and stopped only because the call was cancelled.
The sender spent nothing, and could as well have used up all the gas of each.

**Cause.** A call is sent again for as long as it is undone and its simulation succeeds. In a sponsored call, the sender's code decides both.

**Fix.** Once three of its transactions have reverted, the call ends with a `FailingAuthorizationError`, or `ErrFailingAuthorization`. Each is a kind of
unconfirmed outcome, and says not to submit that authorization again. Receipts are counted, so a fee bump or a nonce lost to another program is not.

**Test.** That contract, against both clients. Without the fix, each sent 60 transactions.

**Cost.** An honest order whose transactions revert three times, or whose receipts cannot be read after a lost nonce, and which would still pass a simulation, ends the same way. It is safe to submit again.

**Tried against it.** By reading: a wallet or a contract account is never asked twice for the same call. An account that sends its own order pays for its own
code, so it has no limit. A sponsor still pays for up to three transactions for each authorization that it takes, with as much gas as the estimate asks.
A second reading had the node fail every request for a receipt, and both clients paid without limit again. Such a receipt now counts as a revert once its nonce
is used, and Go asks most of its nodes. By reading, the limit cannot make a paid order look unpaid: it only ever says "not known".
A third had a lone node say that there was no receipt, and both clients paid for 60 transactions. That looks like a lost nonce, so a sponsored call now signs with at most ten nonces, whatever
its nodes say, and then ends as unconfirmed. So does an honest one that loses ten nonces to other programs. The same reading found [sdk-25](sdk-25.md).
A fourth had a lone node keep the transactions for later, and name a lower nonce each time. Each then seemed to replace the last, which the limit did not count, and both clients signed with more than ten nonces.
The limit now applies to every new nonce, and the test has that node.
A last reading, of the limit on every new nonce alone, found nothing.
