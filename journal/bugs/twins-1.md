Status: fixed
Test: go test ./internal/services/gateway/recovery -count 1 -run 'ShowedItsTwinsTransfer|AReplacedOrderLeaves|NotKeptOutByItsTwin'

# Two orders showed one transfer, or the wrong one showed it

**Found by** an audit of what [warden-5](warden-5.md), [depot-8c](depot-8c.md), [upgrade-2b](upgrade-2b.md) and [mend-6](mend-6.md) had left. Each takes an order that is signed twice, and a lost database. Money moved once.

**Cause.** An order whose reference had paid showed that transfer as its own, whatever the paying transaction held. An end that was shown cannot change, so after a loss there could be two.

**Fix.** The gateway reads the paying transaction of every order that it finds paid. If that did not have the order, or another payment has the transfer as its own, the order carries the reason `paid_by_another_order` in every status,
and no statement counts it. The order that did pay can still succeed beside it.

The gateway's simulation found one more case. After a recovery, a twin that was queued first kept out the lost order, which had no note, and then waited for it. In the retention after a recovery, a queued order now keeps out only its own copies.

**Test.** They fail without the fix.

**Cost.** One `eth_getTransactionByHash` for each transaction in which orders are found paid.

**Limits.** An order that is in the gateway's own batch when its twin is submitted shows the transfer with no such reason. The twin then fails, so only one order shows it. Orders that 47ddc915 had ended keep their reasons, and the reason is not kept past the retention.
