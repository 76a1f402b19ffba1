Status: open
Test: go test ./internal/api -count 1 -run '^TestASuccessorsReplicaDoesNotDenyThePaymentOfAnInheritedDebt$'

# A successor's API denies its payment of an inherited debt

**How it shows.** In a second reading of [rpc-61](bug-rpc-61.md), whose fix did not cause it, with no fault. A successor pays payouts that the retired Vault parked. By the payment's hash, the retired bridge's API lists them.
The successor's API gives a 404: the transaction "sent nothing across the bridge and delivered no transfer". Its client says that it cannot tell, and where to ask.

**Cause.** A replica indexes only the payouts of its own deployment, and denies any successful transaction for which it finds none.

**Why it is open.** No money is at risk, and the answer is true of the successor's own transfers. A fix was not tried.

**Until then.** Ask the retired bridge's API.

**Test.** That payment through both replicas, the successor's as an expected failure.
