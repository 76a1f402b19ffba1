Status: fixed
Test: go test ./internal/engine/sending -run 'TestARowThatWasFilledForAnotherKey|TestADroppedDepositThatWasFilledIsNotPaidAgainInAnotherLot'

# A copy of a fast payroll paid a filled row again under another key

**Found by** an independent tester. A reorg dropped a filled row, and a second key on another machine ran the same file. It exited 0, and the row of 900 had paid 1,800.

**Cause.** A lot's ID has its sender, and the client looked only for the lots that it would make itself.

**Fix.** Before it sends rows or fast deposits, a client reads the token's recent transfers to their recipients. For one of a like amount, it reads the lot from the fill's calldata,
and refuses the order if that fill still awaits a deposit which the source lacks. The refusal names the account that can repay the filler. On one machine, [the archive](dash-6.md) has the lot whatever its age.

**Cost.** One more request for logs for a fast deposit, which waits a round trip for it, and five for a batch of rows. A stranger can have an order refused for a while, by first paying its recipient 99% of it.
A payment is also refused while a dropped batch of its sender has one with the same recipient and amount, since the destination does not show their texts.

The search covers 2,000 blocks, and up to 34,000 for rows. Older fills are part of [refill-speed-3](refill-speed-3.md).
