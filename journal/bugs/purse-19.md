Status: open
Test: go test -C lab -tags known ./known -run TestAClientFindsTheIDThatItsPaymentReturned

# `getTransfer` refuses the ID that the same client's payment returned

**Found by** an independent tester of 0.4.0.

**How it shows.** A client with only a further route's deployment says that there is no such route.

**Cause.** That of [purse-13](purse-13.md).

**The fix to try,** which has not been attempted yet. The same.
