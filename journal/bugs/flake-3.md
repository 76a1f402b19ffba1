Status: fixed
Test: go test -race ./internal/chain/ethrpc -run TestAStepKeepsNoMoreRepliesThanItsBudget

# Ten long replies outlasted a request under the race detector

**What happened.** The test asked for ten replies of 8 MiB at once, over one socket. Under the race detector on a busy machine they took 21 s, so the eighth request timed out before the budget was spent.

**Fix.** The test asks for one at a time, and now also requires the budget's own error. The product did not change.

**A second reading** finds it stricter about which replies are kept and why the rest are not. It no longer spends the budget from several goroutines at once, so a count that is not atomic would pass. That is one `atomic.Int64` today.
