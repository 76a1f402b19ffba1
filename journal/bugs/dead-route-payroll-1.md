Status: fixed
Test: go test -C lab ./e2e -run TestTheCommandsSendFastAndOnwardAndPayATextOnOneRoute

# A dead destination stopped every route's payrolls

**Found by** [trying routes](../trying-routes.md). With Cedar's nodes frozen, `trestle pay` of deposits to Brindle said "still trying" for as long as it ran, and sent nothing.

**Cause.** A run also looks its rows up as the payer's burns, to notice a changed direction. The client compares a burn's text with every other destination, and that answer was not used.

**Fix.** A run compares routes only in its own direction. Deposits are compared on the home ledger. A payroll of burns still waits for every destination that the client's file lists.

**Test.** It makes a dry run while Cedar is frozen, which never ends without the fix.
