Status: fixed
Test: go test ./internal/tools/payroll -run CountsOnceThough

# One instant payment was reported as two, and the payroll was refused

**Found by** an independent test of the clients. The earlier payer was a treasury that had cancelled the paid reference on Ashgrove. It came from the fix of [slip-2b](slip-2b.md).

**Cause.** That payment shows in both of the account's directions, and any two sightings were taken for two payments.

**Fix.** An account's instant payment counts once.

**Test.** It fails without the fix.

**Cost.** None.
