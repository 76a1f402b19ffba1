Status: fixed
Test: scripts/forge test --match-test 'testEightyCostlyRefusalsHoldUpNobody|testACostlierDollarStillLetsASecondOfPeakOut'

# A costlier token, or 80 costly refusals, locked the Vault for good

**How it showed.** After 80 burns to a recipient whose refusal used up its gas, no transaction could hold the checkpoint. A token whose transfers came to cost
over 200,000 gas made every delivery revert.

**Cause.** A checkpoint could not be split, and the Vault's test transfer to itself had the same gas limit as a payout.

**Fix.** `deliverPart` consumes a checkpoint in parts, and coordinators shrink a part until it fits. The transfer to itself has no gas limit, so a costlier
token makes debts, which anyone can have paid. The payout gas can be raised through the timelock.

**Test.** Both tests fail when `deliverPart` is made to ignore its limit.

`TestACheckpointThatTheTokenMakesCostlyIsDeliveredInParts` in `lab/sim` has the real coordinator deliver 80 and 359 costly refusals, and 300 payouts
of a token that takes 130,000 more gas. It fails when the coordinator never splits a checkpoint.

**Cost.** Each part carries the whole run up to its checkpoint, so calldata is paid again for each. A new deployment is needed.

**Tried against it.** A second reading ran the tests and the removal of each guard, and read limits of zero, sums left due by a
part, and withheld gas, without result. A token that limits the size of a transfer still holds up a larger payout, as SECURITY.md
says.
