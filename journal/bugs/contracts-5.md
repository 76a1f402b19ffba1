Status: fixed
Test: scripts/forge test --match-test 'testForgedDebtsLeaveTheVaultWithinTheDailyCap|testADebtThatIsLargerThanEitherCapIsPaidInParts'

# Forged debts took three daily caps out of the Vault at once

**How it showed.** Under a daily cap of 1,000,000, three keys forged payouts to a blocked account for three days. Once the account was unblocked,
3,000,000 left the Vault in two minutes.

**Cause.** A debt spent the caps when it was recorded, and `payDebt` spent none.

**Fix.** `payDebt` pays as much as the caps have room for, and spends that. All or nothing would have stranded any debt above the burst cap.
`DebtPaid` says what remains. The client and the index call a payout paid only at the payment that leaves nothing. A repair counts a part against
forged payouts first, so that voiding the rest takes nothing from a true one. The invariants and the lab's checker count payments of debts against the caps.

**Test.** Both tests fail with `payDebt` as it was. Two planted bugs show that the invariants notice a payment that spends no cap, or ignores it.
`TestAPayoutIsOwedUntilTheLastPartOfItsDebtIsPaid` (client and index) and `TestAPartOfADebtThatWasPaidIsNotVoidedAgain` (repair) cover the readers.
`lab/model/caps.pml` checks the rule in every state of a small Vault, and breaks with `payDebt` as it was.

**Cost.** A parked payout spends the caps twice, and a large debt takes several transactions. `DebtPaid` has a new field, so a new deployment is needed.
To keep the Vault under the size limit, the optimizer's runs went from 200 to 20. That and [contracts-1](contracts-1.md) cost a deposit or a burn about 780 gas, and a
delivered entry about 110. All are within their limits.

**Tried against it.** A second reading ran the tests, the planted bugs, and the invariants with three new seeds. It read payments
in parts across a handover and before a repair, and a debt that shrinks into a smaller lane, without result.
A second reading of the Go client found [clients-17](clients-17.md), and a refund that was paid in part, struck
and called released ([api-11](api-11.md)).
For the index, see the random histories in [api-11](api-11.md).
A second reading compared `caps.pml` with the Vault's payments in halves and its restored debts, and found it faithful. It leaves out a change of the cap and a handover.
