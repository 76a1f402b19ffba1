Status: limit
Test: go test ./internal/services/gateway/store -run TestARefusalOutlasts

# A database that has lost data has forgotten its refusals

**Found by** reading the recovery's runbook after the fix of [open-5](open-5.md). It said to send every request again, acknowledged or not.

**What it takes.** A key is refused, and its caller pays under a new one. The database is restored from before the refusal, and the refused request is sent again, or a proxy has held it through the whole recovery. Both are then paid, unless they share a `ledger_reference` or an order.
While a refused key was tried again as it was, sending it again was harmless.

**What is done.** The runbook and the command now say to leave out what was refused. The test shows only that a database which keeps its data keeps a refusal.

**Why it stays.** One disk that is rolled back cannot bring back what it lost, and a synchronous standby loses no refusal.
To log each refusal on the ledger, as failures are, would let any API key spend the treasury's gas beyond its limits, by being refused. It was not tried.
