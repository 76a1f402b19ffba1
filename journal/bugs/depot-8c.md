Status: open
Test: go test ./internal/services/gateway/recovery -run TestALostOrderKeepsItsTransferThoughItIsSignedAgain

# An order that is signed again after a recovery takes the transfer of the lost one

**Found by** reading the fix of [depot-8b](depot-8b.md). It has not been shown on the real programs.

**How it shows.** The database loses a paid order. Before it is sent again, its customer signs the same transfer and reference anew, under a new key. That one `succeeded`, and the lost one comes back as `failed`, with `reference_used`. Money moves once.

**Cause.** The new order has another digest, and no note names a reference.

**Fix left to try.** Note a hash of the sender and the reference, and let the new order wait as in [upgrade-2b](upgrade-2b.md). Notes are public and references can be guessed, so the hash needs a secret that outlives the database. Without one it shows whose orders failed.

**Until then.** Send the old requests first.
