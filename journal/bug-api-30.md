Status: open
Test: go test ./internal/index -count 1 -run '^TestATrueRefundIsNotCalledVoidedBetweenTheTwoEndsRepairs$'

# Between the two ends' repairs, the index calls a true refund voided

**How it showed.** In the history of [api-25](bug-api-25.md), with Ashgrove's repair indexed and Brindle's not yet, the refund that is still owed
is `voided`. It is `owed` again once Brindle's repair is indexed. No money moves wrongly.

**Cause.** A repair names only a creditor and a sum, and only Brindle's void marks tell this refund from that of a forgery.

**Why it is open.** No fix has been tried. The API could answer 503 for such a creditor's payouts until both ends are repaired.

**Test.** It is expected to fail. It also checks that the answer is right afterwards.

**Tried against it.** Nothing more.
