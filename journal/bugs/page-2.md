Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'EveryInterfaceRefuses/contract_of_the_bridge'

# The web app sends money to a contract of the bridge

**Found by** an independent test of the web app in a browser.

**How it showed.** A deposit to Brindle's Governance was declined by the sponsor, and then sent and minted with the visitor's own gas.

**Cause.** That of [pay-13](pay-13.md) and [read-4](read-4.md): a wallet reads only the source, and the quote passed the recipient.

**Fix.** The SDK's `quote`, without which the form signs nothing, refuses every contract of the bridge in the same words.

**Cost.** None.
