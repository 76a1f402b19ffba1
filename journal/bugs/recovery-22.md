Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestAPastLossIsListedIfTheNodeHidesItsRefillToo$'

# `audit --full` missed a past loss if the logs of both the loss and its refill were missing

**How it showed.** The dollar's issuer took 1,000,000 from the Vault, and somebody paid it back. With a node that left out both logs, the
history listed nothing, and looked complete. Blocks that are `unread` hid the same.

**Cause.** No hash or count covers the token's logs, and the two cancel in the balance.

**Fix.** The replay reads the Vault's balance after each block, and lists every fall that the bridge's own entries do not explain. A pruned node has no
evidence of such a loss but the logs that it hides. The report counts those blocks as `unproved`, and says that it cannot tell if every past loss is listed.

**Test.** The history was empty before. The test also takes nodes that keep from 1 to 15 states: each lists the loss exactly if it has the state, and counts the rest.

**Cost.** Two more requests for each block of Ashgrove on an archive node, which is about five million for a year. A pruned node costs a few for each page.

**Tried against it.** The audit's tests that hide each log in turn, move to a successor, and resume from a progress file. Given only addresses, the first version also read every block before the Vault, and
called those unproved (`TestAReplayByAddressesWeighsNoBlockBeforeTheVault`). A file from before this change counts its
blocks as unproved. A loss and its refill within one block show only in the logs, but leave the bridge short at no height.
A second reading went through `weigh` for a handover, a waiting successor, a refused block and a resumed file, by reading only, and found nothing.
