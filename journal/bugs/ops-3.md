Status: fixed
Test: go test ./internal/services/gateway/treasury -count 1 -run 'DroppedAfterItWasFinal'

# A reorg as deep as the last lane stopped the gateway, even after a recovery

**How it showed.** An independent test of the operator's tools dropped a final batch before its delivery. Its payment stayed `sending`, and later ones `queued` with a false reason.

**Cause.** A final batch was never sent again, and a recovery believed the database that it had run.

**Fix.** If new blocks keep showing an older link, the leader opens the later batches again, and the next term sends them. The ledger runs a link once, so that is safe if the nodes only lag.
A recovery does the same from where the ledger's chain joins the database's. The waiting reason names the cause.

**Test.** It fails if the batches are not opened again. In the original case both payments now succeed, with no restart.

**Cost.** A change of term after such a reorg.
