Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKRaisesOnlyTheFeesThatItShould$/^waiting_its_turn$'

# Waiting behind another nonce drove the SDK's fee to its limit

**How it showed.** Behind a stuck transaction of the same account, a payment's offer rose from 2 to 500 gwei within 50 blocks, while the
base fee went from 1 to 10.

**Cause.** As in [clients-20](clients-20.md): whatever was not included had its fee raised by half, again and again.

**Fix.** A transaction that is in the mempool, and is not the account's next, is replaced only if it offers less than today's price.

**Test.** Before the fix it saw ten offers, and now two.

**Cost.** Two more requests for each block that a call is held up. If the node suggests too low a tip, an account's payments outbid it one
after another.

**Tried against it.** The offer still follows a base fee that rises tenfold, and `freed_nonce` still fills the gap that a reorg leaves.
A second reading reran the test and read the fix, and found nothing.
