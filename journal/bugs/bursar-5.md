Status: fixed
Test: go test ./internal/tools/payroll -run ThoughNoNodeShowsIt

# Without the first payer's results, a new payer paid a row whose batch its own node listed

**Found by** an independent test of the fix of [teller-6](teller-6.md), on a machine that had only the file.

**Cause.** A pending transaction was found by the account's pending nonce, which leaves out those behind a gap. Results of 530cbd75 did not count as a record of sending either.

**Fix.** The client also asks `txpool_contentFrom`, which Ethereum's JSON-RPC specification has. A `pending` line of 530cbd75 counts as sent. If there is no record and the nodes do not serve that method, the flag is believed, as in [wallet-1b](wallet-1b.md).

**Test.** They fail without the fix.

**Cost.** One more request for each earlier payer and ledger, of 5 s at most. A stuck transaction of that account keeps its rows refused until it runs, or they are cancelled.

**Since then.** [A file now names its payer](open-1.md), and a row passes to another only after a final cancellation. The flag and the look at the mempool are deleted.
