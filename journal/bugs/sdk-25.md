Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestASenderCannotDrainItsSponsor$/refused_at_first'

# A sponsor was told that an authorization keeps failing, though nothing had been in a block

**How it showed.** In a second reading of [sdk-21](sdk-21.md). The node refuses transactions for three blocks, and cannot give receipts. The call ended with "keeps failing in
blocks, so do not submit it again", and the sponsor had paid for none.

**Cause.** Every receipt that could not be read counted as a revert, also those of transactions that were refused, or that shared one nonce.

**Fix.** Only a nonce that a block has used counts, and only once.

**Test.** That node, against both clients. Each failed without the fix.

**Cost.** None.

**Tried against it.** By reading, three nonces that other programs took still count if no receipt can be read, since nothing then tells them from reverts.
A second reading ran the test seven times on a busy machine, and it passed each time.
