Status: fixed
Test: go test ./internal/services/api/index -count 1 -run '^TestTheTrueRefundOfADisplacedDepositIsNotStruck$'

# The index called a true refund voided after a repair

**How it showed.** A thief delivered a true deposit under another number. It was refused, and its refund was parked beside a forged payout
to the same account. A repair struck the forged payout. The index called the refund `voided`, with the outcome `unknown`, although it was paid.

**Cause.** A repair names only a creditor and a sum. The index chose the payouts as it read Ashgrove, where this refund looks like that
of a forgery. Only Brindle's void marks tell them apart.

**Fix.** The refund of the only copy of a deposit that Brindle has voided is struck after forged and rewound payouts. When Brindle's marks
are indexed later than Ashgrove's repair, that creditor's payouts are settled again. Until Brindle has been repaired, the index has only
Ashgrove's facts to go by, as the Go client has.

**Test.** A forged payout and a forged refund, with either ledger indexed first. The forged payout's case failed before the fix, and fails
when the payouts are not settled again.

**Cost.** The index's schema is version 7, since it now keeps which payments were in part.

**Tried against it.** `TestARepairStrikesNoCustomersPayout` still passes. A second reading reran the test and read `strikeAgain`. It showed
that the answer was still wrong between the two ends' repairs, which is [api-30](api-30.md).
