Status: fixed
Test: go test ./internal/services/api/index -count 1 -run '^TestMoneyThatWasNeverPaidIsNotCalledReleased$' && go test ./internal/engine/following -count 1 -run '^(TestAStruckRefundIsNotPaidWithTheCreditorsTrueDebts|TestARefundThatWasPaidInPartAndStruckIsNotCalledPaid|TestTheRefundOfADisplacedDepositIsNotTakenForAStruckOne)$'

# A voided refund was called released and final

**How it showed.** (a) A repair voided a parked refund of 9, whose creditor was also truly owed 20. When the 20 was paid, the
index called both paid. (b) A rebuild missed a `Voided` log if another repair followed.

**Cause.** (a) A repair names only a creditor and a sum, and the index voided only payouts that were larger than what remained.
(b) The later repair overwrote the only total that showed the gap.

**Fix.** (a) The index voids payouts until they cover the sum: first refunds of deposits that the Vault does not have, then
entries that the repair rewound, and true debts last. (b) `Delivered` marks the entries that were not credited, and each must have
its log.

**Test.** One case for each. (a) fails when forged refunds are not put first, and (b) without the check of the marks.

**Cost.** None.

**The Go client.** A parked refund is struck if a repair took something off its creditor's debt that, with the parts paid, covers it, and
if the Vault's outbox lacks its deposit under that number and as a voided transfer. Where that leaves several and the ledgers do not say
which, each is `voided` with the outcome `unknown`.

**Tried against it.** True debts of the same amount before and after the refund, and a forged payout to the same creditor. Only a wrong
repair strikes true debts; the index then picks the newest, and calls their outcome `unknown`. A second reading broke the Go client's rule
twice, and each test failed before its fix. After a part payment, the repair strikes less than a forged refund's amount, and 600,000 was
called released of 450,000 paid. The true refund of a displaced deposit was called voided. 700 random histories of true and forged debts,
parts and repairs then showed no more as paid or owed than there was.
For the index, `TestARepairStrikesNoCustomersPayout` played 60 such histories: every customer's burn was released, and never more than
was paid. The index called that true refund voided too: [api-25](api-25.md).
A further reading of the Go client found [clients-22](clients-22.md).
