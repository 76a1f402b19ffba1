Status: fixed
Test: scripts/forge test --match-test testATokenThatLimitsOneTransferHoldsUpNoSmallerPayout

# A token that limited the size of a transfer stopped the lane of any larger payout

**How it showed.** With a token that refuses transfers over 2, a burn of 3 made every delivery of it revert, and the burn of 1 behind it waited too.
No dollar that we test has such a limit, but its issuer could add one.

**Cause.** The Vault told a refused recipient from a stopped token by paying the same amount to itself, which the limit refuses too. And `payDebt` offered
the token only the whole of what the caps allowed.

**Fix.** If the Vault holds the amount and can pay itself a millionth, the payout becomes a debt. `payDebt` halves a payment until the token takes it, and
spends the caps by what was paid. It takes no amount from its caller, who could otherwise fill blocks with payments of dust.

**Test.** The delivery reverted with `VaultCannotPay` before. Beside it, a fuzz test collects debts under random limits and counts the caps, and another
shows that too little gas cannot make a payment smaller.

**Cost.** The token's `Transfer` log now comes before `DebtPaid`. A call for a creditor who is still blocked tries the token up to 48 times before it
reverts. A Vault that holds less than a debt now pays what halving finds, and no longer reverts. To make room, the optimizer no longer copies functions
for constant arguments, which changed the gas of a transfer by less than 200.

**Tried against it.** A paused token, a blocked Vault and an empty Vault still stop a delivery. The invariants still hold three keys to the daily cap, debts
included. A handover under such a limit was [contracts-11](contracts-11.md).
A second reading went through what a token's callback can reach while a debt is paid and not yet reduced, and found nothing: all that moves tokens is guarded, as
`testNothingThatMovesTokensCanBeReentered` shows for each pair, and a repair in the callback that voided the debt would make the payment revert.
