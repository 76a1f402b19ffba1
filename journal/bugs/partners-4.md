Status: fixed
Test: go test ./internal/services/gateway/store -run TestAccountsTakeTurnsAmongDeferredPayments

# One account's deferred payments held up every other account's

**Found by** weighing a documented limit against the promise that a flood delays no other account. Deferred payments fill no queue, so an account can have any number, such as orders of customers who have no money. Another's payment that screening had just allowed waited behind all that were due.

**Cause.** They were read in the order in which they fell due.

**Fix.** Each verdict has its account, and the index has that before the time. A read steps from one account to the next, and they take turns. Numbering all due rows in one query needed no column, but would have read the whole backlog for each page of it.

**Test.** It fails without the fix.
