Status: open
Test: go test ./internal/tools/payroll -run 'TestACorrectedRowIsNotPaid'

# A corrected row is paid twice if the search cannot see the first payment

**What it takes.** Two accounts pay one row, and `Rows` does not see that: the amounts differ, one pays by hand, or the contracts are 0.3.0's. And then one of these:

- The first payment is still in a mempool or in a gateway's queue, and the copies do not name the same `payer`.
- The first payment is beyond the last 100,000 transfers, and the second copy names the second account as its `payer`, with no `earlier_payer`. On 0.3.0's contracts that also takes a false `--new-since`.

**Attempt.** [known-101](known-101.md) closed the cases in which a block within reach shows the payment, and refuses a file without a `payer` beyond that.
No reader can see another's queue ([wallet-1b](wallet-1b.md)). Two fixes are left, and [a-row-is-its-reference](../a-row-is-its-reference.md) weighs them: a `Rows` that is keyed by text and recipient, which takes a move of the contracts,
and requiring `payer` in every file, which closes only the first case, and only while nobody changes that column.

**Way out.** Name the `payer`, and change it only as the manual says.
