Status: open
Test: scripts/forge test --match-test testExpectedFailureNoOldDepositsHoldALaneInTurn

# Several long-lived deposits from before a move can hold a lane in turn

**Found by** the design of the fix of [attest-4](attest-4.md).

**How it shows.** Someone makes deposits to the Vault of 530cbd75, with deadlines under 30 hours apart. If their lane mints nothing from then on, each holds it until its deadline, even after the move.

**Why it is open.** An entry does not say when it was sent, so the Minter cannot tell such a deposit from one that was sent today. It would have to be shown a signed count of the old deposits. That changes a contract, and was not tried.

**The move's commands cannot close it.** Having them refuse or wait while such deposits are pending was worked through, and not built:

- While the lane mints, those deposits are gone in minutes, with or without a check.
- While it does not, they hold it under the old ends too, and for longer: the old Minter has no bound at all.
- The old Vault takes more of them until its handover's own block, so no earlier check covers them all. A dollar every minute would also hold off the move for good.

**Until then.** `trestle admin refuse` of such a deposit's recipient has it refunded at once, with no mint (`TestRefusingItsRecipientRefundsADepositThatHoldsALane`).
