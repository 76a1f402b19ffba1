Status: fixed
Test: go test ./internal/tools/payroll -run ThoughNoNodeShowsIt

# After a shallow reorg, a new payer paid a row whose batch a node still held

**Found by** an independent test of the clients. The reorg dropped an approval, and the batch waited behind that gap until the account sent something else. A row of 900 paid 1,800.

**Cause.** `--earlier-payer-stopped` was believed unless the account's pending nonce was ahead, and that does not count a transaction behind a gap.

**Fix.** A row that the earlier payer's runs have sent, or were about to send, is refused until that account has paid or cancelled it. Its transaction is public, and stays valid whatever the nodes show.

**Test.** It fails without the fix.

**Cost.** Such rows need the old key, or else new references. After a kill, that includes up to a twentieth of the file that was never sent.
