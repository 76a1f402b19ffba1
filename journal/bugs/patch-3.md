Status: fixed
Test: go test ./internal/tools/payroll -run TestAnotherPayerTakesTheNextMonth

# A lost key's transaction behind a missing nonce keeps a payroll's new rows refused

**Found by** reading the fix of [bursar-5](bursar-5.md), and shown on the real programs. With a transaction of the earlier payer behind a gap, next month's rows under the same file name got exit 2, despite `--earlier-payer-stopped`.

**Why it stays.** The refusal is true, names its cause and sends nothing. A gap is often a transaction that a reorg dropped, which anyone can send again, so losing the key does not make what is behind it harmless.
The client does not read what such a transaction does. One that pays no row may still stand before a batch that the nodes do not show.
It lasts while the nodes keep the transaction, which the lab's do for ever.

**Way out.** Rows that the earlier payer never had are paid from a file of another name, as the same run showed. The message and the manual now say so.

A second reading agrees that it is a limit.

**Since then.** [A file now names its payer](open-1.md), and a row passes to another only after a final cancellation. The mempool is no longer read, and a file with only new references needs no earlier payer.
