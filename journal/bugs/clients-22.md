Status: fixed
Test: go test ./internal/engine/following -count 1 -run '^(TestTheRefundsOfEqualDisplacedDepositsStand)$'

# The true refunds of two equal, displaced deposits were called voided

**How it showed.** Forgeries displaced two equal deposits, which were both skipped, and a repair struck the forged refunds of the same creditor.
The true refunds were still owed, and their status was `voided`.

**Cause.** The fix of [api-11](api-11.md) took a refund for true only if its deposit had exactly one copy.

**Fix.** It is true if the repairs voided as many equal deposits as there are copies.

**Test.** It failed on the code before the fix.

**Cost.** None.

**Tried against it.** The forged refunds stay `voided`. By reading, with more copies than deposits the outcome is still `unknown`.
