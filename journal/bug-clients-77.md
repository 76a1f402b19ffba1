Status: open
Test: go test ./client -count 1 -run '^TestANodeThatRefusesEveryTransactionDoesNotKeepARememberedPaymentStuck$'

# A node that refuses every transaction keeps a remembered payment from being sped up

**How it shows.** Two stub nodes hide their mempools, and both hold an earlier run's payment, which the base fee has outgrown. One does not serve `eth_sendRawTransaction`.
The Go client never raises the fee, whichever node is listed first. With two ordinary nodes it does. Nothing is paid twice.

**Cause.** The fix of [clients-55](bug-clients-55.md) offers the payment again, and takes any refusal for a sign that a wallet has replaced it. The test shows the same without the fix of [clients-58](bug-clients-58.md).

**Why it is open.** No fix was built. The SDK stops only at the known words for "underpriced" ([sdk-41](bug-sdk-41.md)). That would cure this, but on a node with other words it would replace a wallet's transaction, which is worse than a wait.

**Until then.** List only nodes that take transactions, or speed up or cancel the nonce that the error names.

**Test.** The two cases with such a node are expected to fail.
