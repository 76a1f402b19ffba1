Status: open
Test: make build sdk && go test -C lab ./e2e -count 1 -run WithOneLedgerDeposits

# An SDK client without Brindle's transport deposits a text that was paid instantly

**Found by** the author of the SDK's fix of [regate-3](regate-3.md).

**How it showed.** An account paid a text instantly on Brindle. A client with only Ashgrove's transport and an API then deposited the same text. It takes the key of a gateway's treasury. The web app is such a client, and was not run.

**Cause.** Only Brindle records an instant payment, and the API does not show them.

**Why it is open.** It needs a new answer from the API. Refusing instead would stop every deposit of the web app.
