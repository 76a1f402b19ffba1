Status: fixed
Test: go test ./internal/services/gateway/... -count 1 -run 'AsDeepAsItsAmountWaits|MakesABlockRather|WrittenPastIt|LongAfterTheLastLink'

# A restore could still undo a cancellation, or lose hours of requests, unnoticed

**Found by** an independent reading of the fix of [ops-4](ops-4.md). These are the parts of [ops-4b](ops-4b.md) that could be fixed.

| Cause | Fix |
| --- | --- |
| An end was shown once its link was in a block, which a reorg could drop | The link must be as deep as a burn of the payment's amount waits |
| With a long `max_head_age`, a replica started on an old block after a minute | It always waits for a new block, and after 15 s sends an empty transaction to get one |
| A promoted standby that was not synchronous looked like a restart | A commit that waits for no standby records the server's timeline. A higher one then needs a recovery, unless the replicas show that nothing is lost ([world-5](world-5.md)) |
| Without gas on Brindle, payments were acknowledged for any time with no link | New ones get 503 after two minutes |

**Test.** Each of the four fails with its fix taken out. None was first shown on the real programs.

**Cost.** With 1 s blocks, a cancellation of 5 dollars took 2.9 to 3.4 s, where it had taken under one. One of 5,000 took 6 s and one of 100,000 took 11 s, with a 503 every 4 s.
Where Brindle is final by a tag, failures and cancellations wait for that, as successes do.

**Since replaced.** Timelines raised [false alarms](field-3.md), and gave way to [receipts](../noticing-a-loss.md).
