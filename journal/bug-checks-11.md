Status: open
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKOffersNoReplacedPaymentWhileTwoNodesGiveNoNonce$'

# A replaced payment is offered to an empty mempool if two nodes give no nonce

**How it shows.** In a further reading of [sdk-43](bug-sdk-43.md), with its three stub nodes. None shows its mempool, and all still give a payment by its hash that a wallet has replaced. One holds the replacement, and
another's mempool is empty. If both fail to give the pending nonce, the empty one is offered the payment. So it is if only the first is asked in vain, and hangs for five seconds.
The fee is not raised, but a block could include the payment in the replacement's place. Nothing is paid twice. By reading, the Go client does the same ([clients-58](bug-clients-58.md)).

**Cause.** Only the count tells the two nodes apart, and only an offer shows the replacement.

**Fix.** None was built. Offering nothing while two nodes give no count would pass the test, but two dead nodes on the list would then keep every such payment stuck. A node that hangs could be
asked before the rest, for five more seconds, which helps only if it then answers.

**Test.** The first case. It is marked as expected to fail.

**Cost.** None.

**Tried against it.** Nothing.
