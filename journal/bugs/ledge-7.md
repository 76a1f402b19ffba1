Status: fixed
Test: go test ./internal/services/gateway/treasury ./internal/services/api -run TestACancelledTextStaysCancelled

# A text that was cancelled for good showed as `unused` once its account sent a first linked batch on Brindle

**Found by** reading the fix of [slip-2b](slip-2b.md).

**Cause.** Look-ups had no state for a treasury's text that only Ashgrove has cancelled, and gave Brindle's.

**Fix.** The Go client, the command line, the SDK and the API call it `half_cancelled`: no deposit can pay it, and the ledgers cannot rule out an instant payment. Another `cancel` makes it `cancelled`.

**Why not `cancelled`.** The first answer stays true: since [slip-3](slip-3.md) a gateway signs no instant text before its first link is in a block, and then refuses one that Ashgrove has cancelled.
A later reader cannot tell that case from a `cancel` that stopped between the ledgers, after such a batch was signed. The two differ only in whether the first link came before the cancellation.
Brindle's state has only the last link, so that takes a search of the account's whole history, which has no bound and which nodes prune. The later answer is thus a "cannot tell", and never `unused` or `paid`.
The other way out is to cancel every account's texts on Brindle too, which a depositor without gas there cannot do.

A second reading accepts that as a limit, but not as a proof that nothing can be done: a bounded search could often tell, and a contract could record the first link's time. Neither was tried.

**Test.** Both fail without the fix. The tests of [slip-2](slip-2.md) in Go and the SDK now expect the new state in place of `unused`. The SDK's, in `TestTheSDKPaysOnceByAnyPairOfWays`, fails without the fix too.

**Cost.** One more state for callers, and no more requests. Such a text still reads `cancelled` first and `half_cancelled` later.

**Since then.** [An instant payment can no longer have a text](open-2.md), so the state is deleted: see [open-20](open-20.md).
