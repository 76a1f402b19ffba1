Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'Mishaps/pause_during'

# A wallet's transaction that reverted is said to have had no effect

**Found by** an independent test of the web app in a browser.

**How it showed.** The bridge paused while the wallet's prompt was open. The form said that the transaction "has had no effect… and is not pending", and not that it had failed, or why.

**Cause.** For a wallet, the SDK looked only at whether the transaction was pending.

**Fix.** Once a block has the transaction and the order is unpaid, the SDK reads the receipt. If it reverted, the SDK replays the call at that block, and throws a `RevertedError` with the cause. That is an `UnconfirmedError`, since a reorg could run the transaction again. If the replay passes, the error gives no cause.
