Status: open
Test: make sdk && go test -C lab ./e2e -run TestTheSDKBelievesNoLoneServerAndCancelsNoStrangersTransaction

# The Go client and the SDK replace a pending transaction that is not theirs

**Found by** the review of 0.4.0, and reproduced by the test for the SDK. If a wallet's transaction with the same key is stuck for five or six blocks, a payment takes its nonce. A payment that its owner cancels in a wallet is sent again.

**No fix has been built.** [clients-13](clients-13.md) shows that a client cannot tell such a transaction from one that its own earlier run left. So the choice is the default: the commands wait and name the nonce, and the libraries replace.
Changing it makes every retry behind a stuck earlier run wait until the fee falls, also for callers who follow the manuals and share no key. The SDK also has no way yet to say why `send` waits.

**Until then,** give each program a key of its own, or set `Config.KeepPending` in Go. Stop a payment with `cancel`, and not in a wallet.
