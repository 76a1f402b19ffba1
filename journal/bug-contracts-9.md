Status: open
Test: scripts/forge test --match-test testExpectedFailureATokenThatLimitsOneTransfer

# A token that limits the size of a transfer stops the lane of any larger payout

**How it showed.** With a token that refuses transfers over 2, a burn of 3 made every delivery of it revert, and the burn of 1 behind it waited too.
No dollar that we test has such a limit, but its issuer could add one.

**Cause.** The Vault tells a refused recipient from a stopped token by paying the same amount to itself, which the limit refuses too.

**Fix.** None yet. The admin can turn that test off through the timelock, after which the payout becomes a debt and the lane goes on, but the debt cannot
be collected while the limit stands. A fix needs `payDebt` to take an amount, and the Vault has 28 bytes left under the size limit.

**Test.** It expects `VaultCannotPay`.

**Cost.** None.

**Tried against it.** Nothing beyond the options above.
