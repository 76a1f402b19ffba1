Status: open
Test: go test ./client -count 1 -run '^TestThePaymentOfAnInheritedDebtIsFoundByItsHash$'

# The client cannot follow the payment of an inherited debt by its hash

**How it shows.** In a second reading of [rpc-59](bug-rpc-59.md), whose fix did not cause it, with no fault. A successor pays a payout that the retired Vault parked. By the payout's ID, the retired bridge's client names that payment.
By the payment's hash, it gives `ErrUnknown`: the transaction "neither sent nor delivered a transfer". The successor's client says that the node lacks a log, which no node has.

**Cause.** A status reads only its own contract's events in a receipt, and looks for the parked payouts only in its own Vault.

**Why it is open.** No money is at risk, and the payout's own status is right. A fix must accept a successor's events and match them to the retired Vault's payouts. It was not tried.

**Until then.** Ask the retired bridge for the payout, by its ID or its burn.

**Test.** The payout by its ID, and the payment through both clients, as an expected failure.
