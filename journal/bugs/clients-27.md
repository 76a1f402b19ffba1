Status: fixed
Test: go test ./internal/engine/following -count 1 -run '^TestATrueRefundIsNotCalledVoidedBetweenTheTwoEndsRepairs$'

# Between the two ends' repairs, the client called a true refund voided

**How it showed.** By reading, as the client's side of [api-30](api-30.md). A forgery displaces a true deposit, both are refunded into one creditor's debt,
and Ashgrove's repair strikes the forgery's part. Until the client's nodes showed Brindle's repair, the true refund was `voided` too.

**Cause.** A repair names only a creditor and a sum, and only Brindle's void marks tell the two refunds apart.

**Fix.** If the answer rests on those marks, and Brindle has not been repaired since it sent the refund, the client cannot tell.

**Test.** It failed without the fix.

**Cost.** Until Brindle's repair, such a refund has no status, even if it is the forgery's.

**Tried against it.** The client's other tests of repairs and debts.
A second reading read the fix, ran those tests, and found nothing.
