Status: open
Test: go test ./internal/services/coordinator -run TestALongLifetimeHoldsUpNoRefundOnceAnIssuerStopsMints

# One dollar with a long lifetime blocks every refund of its lane once an issuer stops mints

**Found by** an independent test of the contracts on anvil. After `removeMinter`, 200 deposits were not refunded a year past their deadline, behind a stranger's deposit with a lifetime of 136 years.

**Cause.** The Vault has a least lifetime and no greatest. A lane is consumed in order, and the only way past a deposit that cannot be minted is its own deadline.

**Why it is open.** It needs a change of the contracts. That costs every user a move, so it goes into one version with [attest-1](attest-1.md), [attest-2](attest-2.md), [attest-6](attest-6.md) and [contracts-10](contracts-10.md). No fix has been tried yet. The plan is a greatest lifetime.

**Until then.** The issuer lets the bridge mint that deposit, or the admin winds the bridge down.

**Test.** It offers each entry to the contracts' bytecode, as a perfect coordinator would, and is expected to fail. Without the trigger, the lane drains.
