Status: open
Test: go test ./internal/admin -count 1 -run '^TestACallIsMadeOnceThoughAReorgGivesItsNonceBack$'

# An admin's call is made twice if a reorg gives it back the nonce that it had lost

**How it shows.** In the cases tried against [clients-66](clients-66.md), whose fix did not cause it. Another command with the same key takes the call's nonce, and six blocks later `refuse` is sent with the next.
A reorg then replaces all those blocks, and the new branch has both copies and not the other command's. What a second call can do is in the table of clients-66.

**Cause.** The command does not wait until the other transaction is final, and a transaction that has been signed cannot be taken back.

**Why it is open.** That wait was built. With 32 confirmations the call was still unsent after 20 s of blocks, so `TestARefusedCallIsMadeOnceThoughItsReceiptIsLate` failed, and it was taken out.
By reading, it would come with each lost nonce, and a stolen admin can cause those: `replace` shares its key with `cancel-all --watch`, which sends whenever the thief schedules. That would hold up recovery to spare a rare repeat.

A second attempt did not send the call again, and ended with "not carried out so far". The same test failed, since it demands that the call is made. It also only moves the repeat: whoever runs the command again signs the second copy.
Nor can the first copy be cancelled, because the nodes refuse any transaction with a used nonce. The second cannot be made to depend on the branch without a change to the contracts.
So a sender that passes that test has signed both copies before the other command's is final, and a reorg can then include both. Withdrawing one that is left behind a free nonce was tried too ([clients-91](clients-91.md)).

**Until then.** Run one command at a time with each key.

**Test.** It is expected to fail.
