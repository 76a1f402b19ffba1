Status: fixed
Test: go test -C lab ./e2e -run TestASponsorSubmitsNoOrderThatIsForged

# `Submit` spent the sponsor's money on an order that it had signed for another bridge

**Found by** an independent test of the clients. An order from a rehearsal with the same chain IDs was paid on the real bridge.

**Cause.** The signature of an order in the submitter's name was verified for the contract that the order named.

**Fix.** It is verified for the contract that gets the order.

**Test.** It fails without the fix.

**Cost.** None.
