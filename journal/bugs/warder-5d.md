Status: fixed
Test: go test ./internal/services/gateway/store -run 'TestAnOrderThatWasWithheldIsNotSentIfADiskDropsTheWrite|TestARevokedKeyDoesNotWorkAgainIfADiskDropsTheWrite'

# A disk that dropped one synced write could have a cancelled order sent, or a revoked key work again

These were the two worst parts of [warder-5c](warder-5c.md). The review of 0.4.0 pointed to them, and the tests showed both.

**Fix.** Each fact is now in two places that one commit writes, and a reader that finds them apart stops the gateway.

| Fact | Its second place |
| --- | --- |
| An order is cancelled or denied, which its verdict says | A flag in its page. Setting that counts as a departure from the queue, which [the index](../gateway-index.md) records |
| An account has changed | The log of changes, whose numbers are the versions of the accounts' rows |

**Cost.** One posting for each order that is withheld, and one more statement in the round trip that reads the accounts. Orders that 0.4.0 withheld have no flag.
