Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestAMildReasonOfOneDirectionHidesNoWorseOneOfTheOther$'

# A spent cap of deposits hid a graver reason of payouts in the health

**Found by** an independent test of the API, by reading. It was not run on the real programs.

**Cause.** If both directions were `degraded`, the top level took the deposits' reason, unless that was `signers`.

**Fix.** It takes the reason that comes first in the manual's order.

**Test.** It fails without the fix.

**Cost.** None.
