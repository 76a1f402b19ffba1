Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestACallIsMadeOnceThoughOneNodeTookWhatTheOthersRefused$'

# An admin's call was made twice if one node took a transaction in silence, and the others refused it

**How it showed.** In a second reading of [clients-94](clients-94.md), whose fix did not cause it. Two nodes of three refused a transaction as underpriced. The third took it, gave no reply, and got it into a block.
The command sent the call with the next nonce, so `refuse` and `pause` were carried out twice. What a second call can do is in the table of [clients-66](clients-66.md).

**Cause.** A transaction that was refused was forgotten, so its block passed for another command's.

**Fix.** The search of the blocks also looks for every transaction of the call whose send failed. Only one that it finds is asked for its receipt, so refusals do not slow a pause down.

**Test.** That case, for both commands, and for the first transaction and the second. All four failed without the fix.

**Cost.** None.

**Tried against it.** The admin's tests. By reading, the search for a pause's event leaves those transactions out, so without blocks it is still sent again ([clients-88](clients-88.md)).
In a second reading, all four cases failed with the fix taken out, and reading found nothing more.
