Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestADepositOnALostBranchIsHeldAndNeverCalledWaiting)$'

# A halted signer bore out any branch

**How it showed.** In a second reading of [api-100](api-100.md). After that bug's reorg and delivery, a second deep reorg halts a signer of the new branch. It then counted for the lost one, which it had left,
so the replica called the minted deposit `signing`. That needs no liar, and asking all five signers ([api-115](api-115.md)) did not cure it.

**Cause.** A halt shows that what the signer signed was replaced, but not by which branch.

**Fix.** A halted signer's feed still names the head at which it halted. It counts only if that block is on the replica's branch.

**Test.** A signer that a second reorg has halted, and one that has restarted since, and so names no head. Both fail without the fix.

**Cost.** After a reorg that replaces what was delivered, the pages with a waiting transfer of that lane are 503s until the repair if a signer's last head is not among the replica's last 4,096 blocks.
That is so after 14 hours of Ashgrove or one of Brindle, or if that head was itself replaced. A restart of a halted signer has that effect too, once the replica restarts or 4,096 blocks of the other ledger pass.

**Tried against it.** The tests, and the stories in api-115. A second reading saw both cases fail with only this fix taken out. The timelock is a day or more, so the cost is to be expected in any incident in which signers halt,
and the manuals now say so. By reading, a signer whose own node goes back to the replica's branch halts there and bears it out, as it must when that branch has won after all.

**Since then.** The 503 and its conditions are gone. Such a transfer is `held`, whatever the signers say ([api-answers.md](../api-answers.md)).
