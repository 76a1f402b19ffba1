Status: fixed
Test: make real-release && go test -C lab -tags anvil ./e2e/anvil -count 1 -run '^TestALostCreationIsSentAgainOnAnIdleLedger$'

# A deployment waited for good for a stuck creation on a ledger that idles

**How it showed.** By reading, beside [clients-31](clients-31.md). On a ledger that makes no empty blocks, `deploy` never sent a creation again that had been lost, or had tipped too little.

**Cause.** It tried again only after new blocks, and only the creation could have caused one.

**Fix.** It also tries again after 15 s without a block.

**Test.** Anvil drops the Minter's creation, and makes no block of its own. Without the fix, the command was still waiting after three minutes.

**Cost.** While a ledger is halted, the fee offered for a pending creation rises by half every 15 s, up to `max_fee_gwei`. Each try has nonce 0, so nothing is created twice.

**Tried against it.** By its author: the test three times, and anvil's other tests of `deploy`.
A second reading, of the change alone, found nothing.
Someone else then ran four attacks with the release binary on anvil, once each, and all held: the creation dropped twice, dropped before one empty block, pending while mining stopped for 50 s,
and sent by two commands at once for 40 s. Each time the deployer's nonce ended at 1, and the file was written. Of the two commands, which shared a folder, the later exited 1 because the file existed.
