Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestADeliveredOrderDoesNotFailBecauseItsReferenceIsUsedAfterTheReorg

# A delivered order ended as `failed`, after a deep reorg and a loss

**Found by** the same simulation as [doubt-1](doubt-1.md). The order had succeeded. After the reorg its sender's later numbers ran again without it, and it came back as `failed`, although its recipient had the money.

**Cause.** Only an order that ran out of time was compared with the transfers that a repair had let stand. One whose number had expired, or whose reference was used, was not.

**Fix.** Every order is compared before it fails or is cancelled.

**Test.** It fails without the fix.
