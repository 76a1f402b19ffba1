Status: open
Test: go test ./internal/engine/sending -run TestAReferenceThatAFillerHasPaidIsNotCalledCancelled

# A reference is called unused or cancelled although a filler has paid its recipient

**Found by** [trying fast deposits](../trying-fast-deposits.md). A filler pays a fast deposit, and a reorg drops that deposit. `LookUp` and `Cancel` then give the state of the home ledger, where the reference has paid nothing.
A sender who takes that for "the recipient has nothing" pays again under another reference. A cancellation also means that the filler is never repaid.

**Why it is not fixed.** Both calls have only a reference. The destination's state and its `Filled` log name a fill by the hash of its lot, which needs the recipient and the amount too, and the dropped deposit's own log is gone.
Only an API replica that read the dropped block links the two, and these calls trust no replica.

**Done so far.** `trestle references` and `trestle cancel` say that they cannot tell, whenever they call a deposit's reference unused or cancelled on a route that has fills.

**Until then,** send a fast deposit again before you give it up, which pays its recipient once. Or ask the API's `instant-payments`, whose `filled` lists such texts.
