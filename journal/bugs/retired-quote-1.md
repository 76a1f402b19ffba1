Status: fixed
Test: go test ./internal/services/api -run TestAQuoteFitsOnlyIfThePaymentIsTaken

# The API's quote said that a deposit fits on a retired route

The index did not read the Vault's switches, so a quote had `fits` for a deposit that reverts. The index now reads them with Ashgrove's state, and the quote is `closed`.
That costs two calls and one round trip for each block of Ashgrove. The route's health does not change, since its alert would never end. The test failed before the fix.
