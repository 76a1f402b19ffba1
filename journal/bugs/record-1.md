Status: fixed
Test: go test ./internal/engine/following ./internal/services/api -count 1 -run '^(TestAShorterBranchDoesNotPutMintedMoneyBackInTheVault|TestAShorterBranchHoldsNoMintedDeposit)$'

# A reorg to a shorter branch turned "minted, final" into "held, not final"

**Found by** an independent check of a record of clients' requests under faults.

**How it showed.** Three blocks were replaced by one, where the lane waits for eight. The deposit's block was untouched.

**Cause.** Confirmations were counted from the present head, and a delivered entry that lacked them was `held`.

**Fix.** At a reorg the index records which of the surviving blocks had been final, and those keep their confirmations, on the source and on the destination.
A reader that never saw the longer branch has no way to tell the deposit from a twin ([clients-1](clients-1.md)). It now says that it cannot tell, by the rule of [read-7](read-7.md).
The Go client keeps no such record. It can still say `confirming` as of an earlier block of the destination, which is true of those blocks.

**Test.** Both fail without the fix. The first used to expect `held`. The original case, on the real programs, failed before the fix and passes with it.

The first form of the fix crashed the client when it was asked by hash. A test with a network found that, and the client's test now asks both ways.

**Cost.** The API's `confirmations.have` can exceed what its `as_of` alone shows. The outside judge allows that if a replaced branch had the depth.
