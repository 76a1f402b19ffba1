# A review of the clients after the port

The Go client and the SDK were read side by side, and each suspicion was tried on the real contracts.

| Found | In | Change |
| --- | --- | --- |
| **A second payment.** A lone node called a text of an old batch `Unused`, and a new text beside it made the call name the old hash | both | If a call may name the hash, all of its texts are checked |
| Texts were regrouped by lane, so a caller that matches by position took one order's end for another's | both | Texts keep their order |
| A batch with two lifetimes was refused | both | It takes the shortest |
| A payout script failed on each old reference after a takeover, and the example forgot what it had settled | both | Go reads version 1's logs, and the SDK asks the API |
| An expiry was reported as lasting before it was final | SDK | It waits, as Go does |
| Signed burns 1 and 65 went in one block, so the first expired before its payment was seen | SDK | The later one is refused, as in Go |
| Under a finality tag, any look at a cancelled reference needed pruned state | Go | State from 64 blocks back, and logs before that |
| Old batches that were cached before the handover outlived a reorg, with the wrong amount | Go | They are cached only after it |

**Order has a price.** A change of lane between two texts costs 12,000 gas, or 13,500 after a takeover. So 500 texts have room for about 110 changes.
Regrouping only the batches that do not fit would bring the wrong match back where nobody tests for it, so those are refused. Of the lifetimes, the longest would mint
a deposit after its deadline, and a transaction for each would end "all or none". The shortest can only refund one early.

**Requests of the Go client** until it sends under a finality tag, with both checks of a chain's ID. Reading the code had given 19, and missed that each tag is checked against the block's branch.

| | One payment | 80 numbers | 500 numbers |
| --- | --- | --- | --- |
| Before | 20 | 20 | 22 |
| After | 15 | 15 | 18 |

Reading only the source's tag, once, saved four. Asking for the funds with the references saved one, except in a large batch. The hash of old batches now shares that request too.

**Replaced tests.** Two were less strict than they claimed. The test of forged copies checked only sums, and now pins each payout's stage. The counts of requests left out the two for
chain IDs, which hid a 16th for a sender with old batches. The others are as strict, or their mechanism is gone.

**Not tried:** a version 1 that had itself moved or been repaired. The code for both was only read.
