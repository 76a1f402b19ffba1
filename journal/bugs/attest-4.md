Status: fixed
Test: go test ./internal/services/coordinator -run TestALongLifetimeHoldsUpNoRefundOnceAnIssuerStopsMints && scripts/forge test --match-contract From530cbd75Test

# One dollar with a long lifetime blocks every refund of its lane once an issuer stops mints

**Found by** an independent test of the contracts on anvil. After `removeMinter`, 200 deposits were not refunded a year past their deadline, behind a stranger's deposit with a lifetime of 136 years.

**Cause.** The Vault has a least lifetime and no greatest. A lane is consumed in order, and the only way past a deposit that cannot be minted is its own deadline.

**Fix.** The Vault cuts a lifetime to 26 hours, which still outlasts a spent daily cap. Refusing a longer one would have broken signed orders and older programs.
An earlier Vault's deposits get those 26 hours from the Minter's move. After that, one whose deadline is over 30 hours away counts as expired.

**Cost.** A move. A deposit can no longer outlast a pause of days, and is refunded.

**What is left** is [attest-4b](attest-4b.md).
