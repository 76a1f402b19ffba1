Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheWebAppPaysOnlyWhomItShould$/^(lying_API|hosted_apart)$'

# One field of the API's reply sent a web user's money to a thief

**How it showed.** With the true page and script, a changed `/v1/deployment` had the visitor deposit 5,000 in a thief's Vault.

**Cause.** The app took the contracts' addresses, and the nodes that it gives to wallets, from the API.

**Fix.** It reads them from `deployment.json` beside its script, which also says where the API is. So a static host can serve the
app. SECURITY.md says that whoever serves those files must be trusted, which includes `trestle api` for those who open its `/`.

**Test.** Every reply under `/v1` names a thief's address for the Vault, and a thief's node. The wallet must never hear of either,
and the dollars must reach the true Vault. Without the fix, the wallet was asked about the thief's contract.

**Cost.** One small request before the first page is shown.

**Tried against it.** The app on a static host with the API on another origin, and a wallet that has to be given Brindle's nodes.
The amount, recipient and fee come from the form and the wallet's ledger.
A second reading ran the tests and read what reaches the wallet. Nothing of the API's does.
