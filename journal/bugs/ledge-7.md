Status: fixed
Test: go test ./internal/services/gateway/treasury ./internal/services/api -run TestACancelledTextIsNotUnusedOnceItsAccountIsATreasury

# A text that was cancelled for good showed as `unused` once its account sent a first linked batch on Brindle

**Found by** reading the fix of [slip-2b](slip-2b.md).

**Cause.** Look-ups had no state for a treasury's text that only Ashgrove has cancelled, and gave Brindle's.

**Fix.** The Go client, the command line, the SDK and the API call it `half_cancelled`: no deposit can pay it, and the ledgers cannot rule out an instant payment. Another `cancel` makes it `cancelled`.

**Why not `cancelled`.** That the cancellation came before the first link would not prove it. A gateway may have signed a batch with the text before either, behind its first. A batch has no deadline, and no ledger shows when it was signed.
A second reading agrees. By that reading, which no test shows, the first answer has the same gap if the key's owner cancels by hand while a new gateway's first batches are still in no block.

**Test.** Both fail without the fix. The tests of [slip-2](slip-2.md) in Go and the SDK now expect the new state in place of `unused`. The SDK's, in `TestTheSDKPaysOnceByAnyPairOfWays`, fails without the fix too.

**Cost.** One more state for callers, and no more requests. Such a text still reads `cancelled` first and `half_cancelled` later.
