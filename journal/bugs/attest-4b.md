Status: open
Test: scripts/forge test --match-test testExpectedFailureNoOldDepositsHoldALaneInTurn

# Several long-lived deposits from before a move can hold a lane in turn

**Found by** the design of the fix of [attest-4](attest-4.md).

**How it shows.** Someone makes deposits to the Vault of 530cbd75, with deadlines under 30 hours apart. If their lane mints nothing from then on, each holds it until its deadline, even after the move.

**Why it is open.** An entry does not say when it was sent, so the Minter cannot tell such a deposit from one that was sent today. It would have to be shown a signed count of the old deposits. That was not tried.

**Until then.** Move while every lane mints. Otherwise the issuer lets the bridge mint those deposits.
