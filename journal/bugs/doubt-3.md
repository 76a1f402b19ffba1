Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestTheFloatDoesNotWaitForARefillThatIsInDoubt

# Instant payments waited for a refill that was in doubt

**Found by** the same simulation as [doubt-1](doubt-1.md), before any release had payments in doubt. Fifteen payments stayed `float_short`.

**Cause.** A refill in doubt counted as on its way, so the gateway made no other.

**Fix.** It no longer counts.

**Test.** It fails without the fix.

**Cost.** If an operator has it sent again, the float ends up above its level by that refill.
