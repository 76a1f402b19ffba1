Status: fixed
Test: go test ./internal/services/api/index -count 1 -run '^TestADeliveryOrADebtsPaymentIsFoundByItsHash$'

# A delivery's hash was not found, or gave strangers' refunds

**How it showed.** The only hash that a recipient has was a 404. If that delivery had skipped a deposit, it gave other people's
refunds.

**Cause.** A look-up by hash searched only what a transaction had sent.

**Fix.** It also gives what the transaction delivered, or paid the debt of. A refund is shown within its deposit, and forged
entries are left out.

**Test.** It fails without those two queries. `TestATransferIsFoundEveryWay` asks the API itself.

**Cost.** Two more indexes.

**The Go client.** The status of a delivery lists its transfers, each with its refund inside (`TestARefundThatIsOwedAndThenPaid` and
`TestThereAndBack` in lab/e2e).

**Tried against it.** A delivery with skips, mints and a forgery, read one transfer to a page. A second reading ran the Go client's two
tests, and asked it about the last part of a debt's payment.
Another read the index's fix and ran its test.
