Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKLetsAnHonestWalletPayItsOwnAddress$/signs_no_messages'

# A wallet that cannot sign a message gets a bare error when it first pays itself

**How it showed.** A second reading found it in the fix of [clients-81](clients-81.md). A burn used to need only a transaction. A wallet without EIP-712 now failed with its own error, which the manual reads as a failed node, to be tried again.
No retry could work, and the web app kept the attempt as an open payment.

**Cause.** Only a declined request was turned into a refusal.

**Fix.** Any failure of that signature is a `RefusedError`, which says why it was asked for and names the ways round it.

**Test.** That case, with a fake wallet. It fails without the fix.

**Cost.** The fix has none. What clients-81 costs stays: such a wallet must first send any transaction on that ledger, or name another recipient. Without a nonce or a signature, it looks just like a contract that has yet to be deployed.

**Tried against it.** Only that test. No real wallet was tried.
A second reading saw the test fail without the fix. By reading, the refusal comes before the order is sent, and `pay` turns one that follows a lost transaction into an `UnconfirmedError`.
