Status: fixed
Test: go test ./internal/engine/sending -run 'TestAQuotesWaitIgnoresTheTimeOfBlockZero|TestAQuoteSaysWhether'

# A fast deposit's quote gave wrong waits

On the demo, `trestle deposit 12.50 --fast --quote` said that an unfilled deposit "arrives in about 114259h19m47s". The Go client takes Ashgrove's pace from its last 300 blocks, and on a young ledger those began at block 0, whose time is arbitrary. They now begin at block 1.

With the daily cap spent, or the Minter paused, it still said to expect a wait of 1 s, because earlier deposits had been filled. Fillers stop for both, so it now gives the wait without a fill.
