Status: fixed
Test: go test ./internal/tools/payroll -run TestARowThatAGatewayOnceFoundPaidElsewhere

# `paid_elsewhere` said that another account had paid a row, on a transfer that a reorg then dropped

**Found by** an independent test of the gateway's part of [wallet-1b](wallet-1b.md). The other account's run had stopped, so nobody had paid.

**Cause.** The message and the manual called any transfer in a block "made".

**Fix.** They say that it was sent and may not be final, and that a run of the payroll tells. The payroll already kept such a row `pending`.

**Why the payment still fails.** `failed` is true, since this gateway will never pay it. To wait for finality and send the row after a reorg would pay twice, whenever a node includes the dropped transaction again or its run resends it.
So the row needs another run. The original case no longer shows that, only because its row is too young to be searched for.

A second reading agrees, narrowly. The code's name still says "paid", and to stay `queued` until the other transfer is final would be safe too.

**Test.** It fails without the fix, on the message. After the reorg, the other account's run pays the row once.

**Cost.** None.

**Since then.** That fix only changed the words. The search and the reason are deleted: see [open-19](open-19.md).
