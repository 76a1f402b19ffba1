Status: open
Test: go test ./internal/index -count 1 -run '^TestTheTrueRefundOfADisplacedDepositIsNotStruck$'

# The index calls a true refund voided after a repair

**How it showed.** A thief delivered a true deposit under another number. It was refused, and its refund was parked beside a forged payout
to the same account. A repair struck the forged payout. The index called the refund `voided`, with the outcome `unknown`, although it was paid.

**Cause.** A repair names only a creditor and a sum. The index chooses the payouts as it reads Ashgrove, where this refund looks like that
of a forgery. Only Brindle's void marks tell them apart.

**Why it is open.** Matching sums would fix this case, and would call a forged refund released in others. The choice has to move to the
time of reading, when both ledgers are indexed, as in the Go client. That was not done.

**Test.** It is expected to fail.

**Tried against it.** See [api-11](bug-api-11.md).
