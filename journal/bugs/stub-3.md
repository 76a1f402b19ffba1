Status: fixed
Test: go test -C lab ./e2e -run 'TestTheWebAppWithWalletsASponsorAndAnExplorer/prompts'

# A wallet that never answered held the web app's form until a reload

**Found by** reading the code. The fields stayed locked, and no other wallet could be connected.

**Cause.** Nothing ended the wait for a prompt, or for the reads that the page makes through the wallet.

**Fix.** After 3 s every such task offers to stop waiting. There is no deadline, since a wallet's owner may take any time. A payment whose transaction has been asked for stays open, with its reference.

**Test.** It leaves five prompts unanswered, and needs the new button for each.

**Cost.** None.
