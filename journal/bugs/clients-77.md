Status: fixed
Test: go test ./internal/chain/txmgr -count 1 -run '^TestAnotherProgramsTransactionIsReplacedOnlyIfItIsStuckAndThatIsAllowed$'

# A node that refuses every transaction keeps a remembered payment from being sped up

**How it shows.** Two stub nodes hide their mempools, and both hold an earlier run's payment, which the base fee has outgrown. One does not serve `eth_sendRawTransaction`.
The Go client never raises the fee, whichever node is listed first. With two ordinary nodes it does. Nothing is paid twice.

**Cause.** The fix of [clients-55](clients-55.md) offers the payment again, and takes any refusal for a sign that a wallet has replaced it. The test shows the same without the fix of [clients-58](clients-58.md).

**Fix.** A node that says it does not serve the method has not asked its mempool, and counts as one that is down. That takes geth's words or the standard's, "method not found". Any other refusal still stops the client,
since it may be a mempool's, and replacing a wallet's transaction is worse than a wait. So a gateway that forbids the method in other words still has to be taken off the list.

**Test.** The two cases with such a node, which were expected failures.

**Cost.** By reading, a wallet's replacement that only such a node holds, and that it hides, is no longer protected by that accident. That is as for a node that is down ([clients-55](clients-55.md)).

**Tried against it.** The cases of clients-55 to clients-58. No hosted provider was run.
In a second reading the test failed with the fix taken out. By reading, the client still needs another node to hold the payment, and a node that lies gains nothing by these words that it could not by silence. Nothing was found.

**Since then.** The client no longer remembers hashes. It replaces whatever is stuck in its way. See [one sending loop](../one-sending-loop.md).
