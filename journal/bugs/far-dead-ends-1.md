Status: fixed
Test: go test ./internal/services/api -run TestAnotherDestinationsContractsAreDeadEnds

# The API took another destination's contracts for good recipients

**Found by** [trying routes](../trying-routes.md). A quote for a deposit on Brindle to Cedar's token said `fits`, and `/v1/dead-ends` did not list that address. The commands and the gateway refused it.
A program that relies on the API, as the SDK does with one deployment file, would have sent money that nobody can spend.

**Cause.** The API knew its own route's file, and asked its own two ledgers. Neither has a third ledger's contracts.

**Fix.** It checks every file of its network, with the Go client's function. The test fails without that.
