Status: fixed
Test: go test ./internal/engine/following ./internal/services/api -count 1 -run '^TestAShorterBranchDoesNotPutMintedMoneyBackInTheVault$'

# After a reorg to a shorter branch, a minted deposit was said to be in the Vault

**How it showed.** Six blocks of Ashgrove were replaced with two. A deposit that had been minted, and whose block had not changed, went
back to `confirming`, with 6 of 8 confirmations, until the branch had grown again.

**Cause.** The fix of [clients-1](clients-1.md) gives no end to a transfer that is not confirmed. The ledgers look the same here as
they do through a node on a lost branch, where the delivered entry is a twin.

**Fix.** `Describe` marks that state. The Go client and the commands then say that they cannot tell, and a wait goes on. The API answers 503.

**Test.** It fails with the mark undone.

**Cost.** No status from the client, and no page of the API that holds the transfer, for as many blocks as the branch was shortened by, at most.

**Tried against it.** Comparing the time of the source's head with that of the delivery would tell the two cases apart, but only while the
ledgers' clocks agree, and a mistake would call a dropped payment paid. It is not done. A second reading ran the test and read the check,
and did not repeat the flood.
Another saw the API still say `confirming` by hash, by ID and in a list, and made those a 503. The `transfer` inside an event keeps that
stage, and explains that the money may have arrived.
