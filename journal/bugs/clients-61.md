Status: fixed
Test: go test ./cmd/trestle -count 1 -run '^TestAPaymentThatTheNodesNoLongerShowIsNotSaidToStand$'

# A payment that the nodes had just lost was said to be in its transaction

**How it showed.** By reading, in a second reading of [clients-24](clients-24.md). If a reorg dropped a payment just after its block, while the signers were out of reach, `deposit` and `burn` without `--wait` exited 0. Before that fix they exited 1.

**Cause.** Every "cannot tell" was taken to be about the stage, also the one for a transaction that the nodes do not show.

**Fix.** That one exits 1, and says to run the command again.

**Test.** It gives the command both errors, from a stub of the client.

**Cost.** None.

**Tried against it.** A second reading saw the test fail without the fix, and found nothing. If the nodes are out of reach after the payment's block, the command still exits 0, since nothing speaks against that block.
