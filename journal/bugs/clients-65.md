Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestARefusedCallIsMadeOnceThoughItsReceiptIsLate$'

# An admin's call was made twice after "nonce too low"

**How it showed.** In a second reading of [clients-64](clients-64.md), whose fix caused it, before that was released. A node took a transaction, answered `nonce too low`, and gave its receipt two blocks late. The call was made twice.

**Cause.** The command looked for the receipt once, after 250 ms, and then used the next nonce. For a transaction that was accepted it waits six blocks.

**Fix.** A transaction that is refused so is followed like one that was accepted.
Since [clients-67](clients-67.md), a pause, a cancellation and the transaction that does nothing still take the next nonce at once. A second pause changes the pause's ID, so a resume must be prepared after it.

**Test.** The nonce goes to the call itself, or to another command. The first case made the call twice without the fix.

**Cost.** If another command did take the nonce, the call comes six blocks later. Beside a node that always gives that answer, the command says so and goes on trying, where it used to exit 1.

**Tried against it.** 48 cases of a node that lies never, once, three times or always, keeps the transaction or not, and gives receipts 0, 3 or 10 blocks late, with and without a reorg.
None was reported done without being done. The call was made twice only with receipts ten blocks late, with or without the lie, which is [clients-66](clients-66.md).
A second reading saw the test fail without the fix, and found that it delayed cancellations and some pauses ([clients-67](clients-67.md)).
