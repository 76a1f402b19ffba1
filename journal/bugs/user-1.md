Status: fixed
Test: go test ./internal/engine/... ./internal/chain/bridge -count 1 -run 'AnotherBridge|Recogni|Stranger' && make build sdk && go test -C lab ./e2e -count 1 -run 'EveryInterfaceRefuses'

# Dollars are stranded at another bridge's Vault

**Found by** an independent test on the real programs.

**How it showed.** A second bridge was deployed on the same ledgers. Burns of the first named its Vault as their recipient: by the command, from a gateway's treasury, and by a sponsored order. All three succeeded, and nobody could spend the 23 dollars. The web app also sent to `0x…dEaD` without a word.

**Cause.** Every client knew the bridge's contracts from a list, which was its own deployment's.

**Fix.** The ledgers are asked. One simulated call recognizes any Trestle contract among 256 recipients ([any-bridge-as-recipient](../any-bridge-as-recipient.md)). The Go client makes it wherever it judges orders, so the command, payrolls and the gateway share it. The gateway does that when it seals a batch, and still asks no node when it accepts a payment. The SDK makes the same call, or asks the API's `dead-ends` for a ledger that it has no transport for. The quote does too. `0x…dEaD` is refused with them.

**Limits.** A caller that uses no client can still pay such a contract. An instant payment asks only Brindle, since it goes on while Ashgrove is down. Another bridge's Ashgrove address has no code there, so it is paid, like any address that was mistyped.
