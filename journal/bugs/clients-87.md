Status: open
Test: go test ./internal/admin -count 1 -run '^TestACallIsMadeOnceThoughItsCommandIsRunAgainBeforeAReorg$'

# An admin's call is made twice if its command is run again, and a reorg gives the first run its nonce back

**How it shows.** Another command with the same key takes the nonce of `refuse`, which exits with "cannot tell". The operator runs it again at once, and that run uses the next nonce.
A reorg then replaces those blocks, and the new branch has both runs' transactions and not the other command's. What a second call can do is in the table of [clients-66](clients-66.md).

**Cause.** The contracts run a call as often as it is sent, and a transaction that has been signed cannot be taken back.

**Fix, in part.** One run used to sign both copies by itself. It now keeps a call on one nonce ([admin-sending](../admin-sending.md)), which `TestACallIsMadeOnceThoughAReorgGivesItsNonceBack` shows.

**Why it is open.** The commands keep no state, so a second run cannot know of the first. A first run that waited until the other transaction was final was built earlier, and taken out:
a stolen admin can make `replace` lose its nonce to `cancel-all --watch`, and so hold up its own removal by that wait each time. Only contracts that refuse a repeated call close it.

**Until then.** Run one command at a time with each key. After "cannot tell", let the block that it names become final before running it again.

**Test.** It is expected to fail.
