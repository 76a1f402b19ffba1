Status: fixed
Test: go -C lab test ./e2e -run TestAGatewayPaysOnOneRouteWhileTheFirstIsDownAndAKeyPaysOnOneRouteOnly

# A too-deep reorg of an onward payment's last ledger went unnoticed

**Found by** a reorg of nine blocks on the last ledger, after the payment had succeeded. It went on naming block 342, with no reason, when its mint was in block 344. The manual promises `in_doubt` for such a payment.

**Cause.** A route's checkpoints name a block of each of its own two ledgers, and this end rests on a third.

**Fix.** Each such end gets an anchor, which is a block of its last ledger at which it was compared once more. While the highest anchor stands, so do all. Those that a reorg drops are compared again, and put in doubt if they differ. That costs one more look at each onward payment, in a task of its own.
Adding the last ledgers to the checkpoints would have let a dead one stop the first route's check. Leaving it to the last route's leader would have missed a block that came and went while no replica led that route.

**Test.** It fails without the fix.
