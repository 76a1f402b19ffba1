Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestAHaltAndACutAreReportedByTheSameTwoFacts|TestHealth)$'

# A replica that was cut off from a ledger that idles said `stalled`

**How it showed.** In a further reading of [api-38](api-38.md). The ledgers had made a block every ten minutes, and then the replica's nodes got no more. After 70 s it said `stalled` and was not `behind`,
though all five signers had a later block. It did the same when it heard no signer.

**Cause.** The signers were consulted only once the next block was overdue by the usual gap, which on such a ledger can be any time.

**Fix.** A block is due after 12 s at most.

**Test.** Both cases failed without the fix. With three signers at the nodes' block, it is still a stall.

**Cost.** On any ledger, a replica that does not hear most signers at its block is behind once that is 16 s old.

**Tried against it.** Only the test.
A second reading saw its test fail with the fix undone.

**Since then.** Only blocks make the health `stalled`, and the signers are not asked ([api-38](api-38.md)).
