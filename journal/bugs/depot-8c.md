Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestALostOrderKeepsItsTransferThoughItIsSignedAgain

# An order that is signed again after a recovery takes the transfer of the lost one

**Found by** reading the fix of [depot-8b](depot-8b.md). It has not been shown on the real programs.

**How it shows.** The database loses a paid order. Before it is sent again, its customer signs the same transfer and reference anew, under a new key. That one `succeeded`, and the lost one comes back as `failed`, with `reference_used`. Money moves once.

**Cause.** The gateway gave a transfer to the first order that named its reference, and no note names a reference.

**Fix.** No note or secret is needed, since the paying transaction has the signature and the deadline of the order that it carried out. For the retention after a recovery, an order takes a transfer only if
that transaction has it, or a rival that has ended without the transfer. Any other stays `queued` until the lost one is back. The notes that said "replaced", and the recovery's guess from them, are gone.

**What it left** is in [warden-5](warden-5.md), [mend-6](mend-6.md) and [twins-1](twins-1.md).

**Test.** It fails without the fix, for each form of order, after one loss and after two. `TestAnOldCopyGivesNoOrderTheTransferOfItsReplacement` now expects an order that had not ended to wait for its replacement.

**Cost.** One `eth_getTransactionByHash` for each paying transaction in that time. An order waits out the retention if its sender paid the reference in a call of her own, or if the nodes do not find the transaction.
An order that stops being deferred needs no second note, which saves about 840 gas.
