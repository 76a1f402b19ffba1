Status: open
Test: go test ./internal/services/gateway/recovery -run TestThePaidKeyOfALostOrderTakesNoOtherOrder

# A recovery does not bring back the keys of customers' orders

**Found by** an independent test of the gateway. A lost key whose order had been paid took another order, where it should get 409. A lost order that 530cbd75 had accepted came back under a new ID. No order is paid twice.

**Cause.** Only the treasury's batches log tags. Neither the old database nor a ledger says which key an order had, or which release accepted it.

**Why it is open.** For orders that have been sent, nothing is left to read. Later ones could have their tags logged in a link of the treasury, for about 300 gas each. That needs a new layout of the tags, and has not been tried.

**Until then.** After a recovery, send the lost requests again before any new one, and match orders by their keys.
