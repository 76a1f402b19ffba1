# Can one account send peak without a gateway?

The lab's own sender reached peak, but no real client had been shown to. `trestle-lab sending` now plays the same traffic through the Go client and the SDK: a batch of 300
in each direction every second, and 3,600 single calls at once. It checks each recipient's balance on the destination. All runs here were on 12 cores that other work
had overloaded, and none was repeated three times, so trust the counts and the CPU times more than the latencies.

## The SDK's approvals

A batch of deposits is taken from an allowance, and an approval replaces the last. The SDK therefore sent a call that lacked an allowance alone: one block for its
approval, and one for its batch. Eight batches took 190 s, which is 13 deposits a second.

| Option | Outcome |
| --- | --- |
| Tell users to approve a large amount first | It works, and is still the advice. But the default stays 24 times too slow, and only shows that under load |
| Approve an unlimited amount | Not built. A library should not grant more than its caller is sending |
| **One approval for all waiting calls,** as the Go client does | 300 a second. The worst call took 60 s in a run of one minute, and 49 s in a run of two, so no backlog grows |

## The SDK's single calls

None of 3,600 failed, but Node took 122 s of CPU and 1,560 MB. I had expected signing to cost most. But the 256 calls of one block shared the request for its logs,
and then each decoded all of them. Searches that overlap now share the decoding too. That alone gave 41 s and 585 MB, and the worst deposit went from 183 s to 96 s,
which is the eight blocks that 1,800 calls need at 256 a block.

## Result

The median and the worst time to a block, with two minutes of batches. No call failed.

| Client | Traffic | Deposits | Burns | Node requests |
| --- | --- | --- | --- | --- |
| Go | Batches, with no allowance at the start | 15.1 s, 71.1 s | 1.0 s, 1.0 s | 4,438 |
| Go | Batches, with a large allowance | 7.1 s, 12.4 s | 0.9 s, 1.0 s | 4,244 |
| Go | Single calls at once | 28.0 s, 52.1 s | 3.3 s, 5.1 s | 33,380 |
| SDK | Batches, with no allowance at the start | 36.1 s, 48.9 s | 0.9 s, 3.4 s | 4,168 |
| SDK | Batches, with a large allowance | 7.7 s, 15.6 s | 1.4 s, 4.5 s | 5,000 |
| SDK | Single calls at once | 48.8 s, 95.9 s | 25.5 s, 35.0 s | 18,410 |

## The Go client's tail

A call should need three blocks at most: one to wait for an approval that is under way, one for the next approval, and one for itself. The worst above took six.

| Change | Median, worst, in one run each |
| --- | --- |
| None | 15.1 s, 71.1 s |
| Calls get the allowance in order of arrival | 20.3 s, 77.4 s |
| **Also: a call counts only earlier ones, and looks again after a second before it approves** | 20.3 s, 34.3 s |

The first guess was that later calls took an earlier one's allowance. They could, but fixing only that gained nothing. The ledger's blocks showed more: no transaction reverted,
and one call approved again when enough for 14 batches was allowed and 4 were left. At a new block, the batches in it have lowered the allowance, and still count as in flight until
their calls have read the logs. The last approver has no logs to read. It therefore looked first, found the allowance short, and spent its turn on another approval.
The median may be 5 s worse for this, though the old code also gave 20 s in a run of one minute.

## The SDK's single calls, again

**The floor.** The 1,800 deposits need four of Ashgrove's blocks, so 48 s, which Go reaches. The burns need three of Brindle's, but the SDK has one thread. It must make 5,400 signatures and at least 7,200 requests, an estimate and a send for each call.
In the profile those took 5.5 s and about 20 s on a crowded machine, so perhaps 12 s on a quiet one, over HTTP. Go's 5 s is therefore out of reach while each call is its own transaction. Go also has a WebSocket in this benchmark, and the SDK has not.
Putting concurrent calls into one batch would reach it, and was rejected: a caller is promised a transaction with its one transfer.

Each row is one run of `trestle-lab sending --duration 0 --clients sdk` on a machine with five times as much work as cores, so trust the requests most and the times least. The first row is slower than the tables above, partly because each deposit now hashes 100 lots to look for a dropped fill.

| Code | Node requests | CPU | Deposits: median, worst | Burns |
| --- | --: | --: | --- | --- |
| Before | 25,407 | 113 s | 123 s, 200 s | 113 s, 181 s |
| Calls that got a block by one reply share their reads of it, and ask about their references and recipients together. 1,024 are under way, not 256, and a lot is encoded once. Profiled | 9,376 | 81 s | 70 s, 105 s | 45 s, 57 s |
| And they yield every 50 ms | 9,929 | 63 s | 61 s, 82 s | 18 s, 42 s |

The changes of the second row were not timed apart. **The target, to be as fast as Go, is missed.**

Sharing alone broke a test of 2,000 calls. One reply woke a thousand of them, which then computed for over 30 s without a turn of the event loop, and an answered request timed out. That is why they now yield.
The largest part left is the 100 hashes of each deposit, with 15 s of the 81. A view that tried the fees on the node would remove them.
