Status: fixed
Test: go test ./internal/engine/sending -run TestABatchLeavesOutOnlyItsBadOrdersHoweverMany

# Payments that became unpayable delayed good ones of their batch

**Found by** an independent review of the manuals. In the test, 500 bad payments of 1,000 left 375 good ones waiting until the batch was final.

**Cause.** Each gap in a batch's numbers costs about 39,000 gas, so with many gaps the rest no longer fitted one transaction. A gap was also counted at 65,000.

**Fix.** A batch is only as large as still fits when every other number is left out, which is 569 payments. Larger batches that 530cbd75 stored still go whole.

**What cannot be fixed.** The contracts run a batch whole or not at all. So if a payment becomes unpayable after its transaction was signed, that transaction reverts, and the others go in the next.
The unpayable one stays `sending` until the batch is final, because a reorg could run the copy that has it.

**Test.** It fails without the fix, on both ledgers.

**Cost.** A batch costs about 200,000 gas of its own. Where 1,000 deposits are sealed at once, each takes about 1,100 gas on Ashgrove in place of 900.
Such a load makes up to twice as many batches, so a new leader takes up to twice as long to review them. Loads of up to 569 at a time are unchanged.
