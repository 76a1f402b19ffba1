Status: fixed
Test: scripts/forge test --match-contract 'BacklogTest|From530cbd75Test' && go test ./internal/services/coordinator -run TestDepositsFromBeforeAMoveCannotHoldALaneInTurn

# Several long-lived deposits from before a move could hold a lane in turn

**Found by** the design of the fix of [attest-4](attest-4.md).

**How it showed.** Someone makes deposits to the Vault of 530cbd75, with deadlines under 30 hours apart. If their lane mints nothing from then on, each held it until its deadline, even after the move.

**Cause.** An entry does not say when it was sent, so the Minter could not tell such a deposit from one that was sent today.

**Fix.** A signed checkpoint proves that its entries have been sent. While the mint is short of room, anyone can show one to `noteBacklog`, and 31 hours later the Minter refunds what is left of them.
Every deposit of today's Vault has expired by then. A coordinator makes that call once a lane has waited ten minutes for the token.
A count at the handover would not do, since the old Vault takes deposits for a timelock after the Minter's.

A backlog can grow in its first hour, so nobody can get in first with a small one. It is in force for one day, so a count that was forged or orphaned cannot refund a lane for good.

**Test.** The contracts' test was an expected failure. The coordinator's has 300 such deposits refunded in 32 hours, on Circle's token and after a real move.

**Cost.** After a move, about 2,200 gas for each lane of a delivery to the Minter. It takes about 900 bytes of the Minter's code. These refunds spend the daily cap, as those of refused recipients do.
