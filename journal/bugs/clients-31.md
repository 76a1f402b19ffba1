Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestAStuckTransactionOnAnIdleLedgerIsSentAgain$'

# An admin's stuck transaction was never sent again on a ledger that idles

**How it showed.** In a second reading of [clients-29](clients-29.md). On a ledger that makes no empty blocks, a pause that tipped too little waited for good, and so did one whose
nonce another command of the key had taken, as its empty transaction can. An empty transaction that tipped too little was repeated unchanged. Any other call waited behind
such a transaction until the head was older than `max_head_age`.

**Cause.** Each of those waits ended after three blocks, and only the stuck transaction could have caused one.

**Fix.** Where `max_head_age` is over five minutes, they also end after 15 s. An empty transaction is bumped as a call is.

**Test.** Those four cases. Each failed without the fix.

**Cost.** If such a ledger is halted, or its nodes are cut off, the fee offered rises by half every 15 s, up to `--max-fee-gwei`.

**Tried against it.** By its author: the test, and a recovery on anvil. A command that is not told that the ledger idles still counts blocks alone, by reading,
and there any account's transactions end the wait. `deploy` had the same fault ([clients-32](clients-32.md)).
A second reading, of the change alone, found nothing.
Someone else then ran four attacks with the release binary on anvil, once each, and all held. A pause was dropped from the pool twice. Mining stopped for 50 s with a pause pending,
alone, behind the empty transaction of a `cancel-all`, and against a `caps` of the same key. Each call was done once, by the key's nonce, and each command with a call exited 0.
The pause that lost its nonce to `caps` came 26 s after mining resumed. The `cancel-all` said that it could not tell.
