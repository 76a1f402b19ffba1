# How high to bid when blocks with room leave a transaction out

**The problem.** Every sender raised its fee by half whenever blocks passed it over. Under a sequencer's throttle on size, that took a coordinator from 0.001 to 354 gwei ([field-1](bugs/field-1.md)).
From outside, a throttle looks like a producer whose least tip is above what the nodes suggest. Only the second is cured by money.

| Option | Verdict |
| --- | --- |
| A lower `max_fee_gwei` in the `op` preset | Not built. It leaves every other chain and every existing file as it was, and is too low for a true crowd |
| Never bump in a block with room | Not built. Nodes often suggest a little less than a producer takes, and a replacement also cures a transaction that was lost on its way |
| Put an empty transaction in the batch's place, to tell size from price | Not built. It must outbid the batch, and geth's suggestion follows the few transactions of a quiet chain, so each trial could raise the going tip. A gateway's linked batches cannot give up a nonce either |
| Bump ever more slowly, so that the price grows with the wait | Not built. By calculation it reaches 1,200 times the going tip after an hour's throttle |
| **Stop at 16 times the going tip, plus the base fee** | Chosen. One pure function serves the coordinator and `Ensure`, and the SDK has its twin |

Sixteen is seven bumps. The base fee is added because where it dwarfs the tip, 16 tips may still be too little for a builder to notice. A refusal as "underpriced" and a full block are evidence, and still raise the fee without that bound.

**Two ways past it.** A median above ours first counted as evidence too, but one transaction is the median of a nearly empty block ([known-106](bugs/known-106.md)). And a caller that plans anew at every block
replaced its transaction all the same, for an eighth more each time ([dash-4](bugs/dash-4.md)). `txmgr/limits.go` now bounds both, whoever calls.

| Option | Verdict |
| --- | --- |
| Clamp every offer whenever the head has room | Not built. A replacement must outbid the last offer, so a batch from a crowded block could never be replaced. Blocks that are full every other time would also lose their premium in between |
| Have each caller stop replacing | Not built. Two of three callers had missed it |
| **Bound the median that is matched, and let a transaction that was left out give way only to one with a quarter less gas, or each time that its wait has doubled** | Chosen. A coordinator can still shrink its batch, in a bounded number of steps. A higher base fee, a fork or a node's refusal of the old transaction frees the nonce |

**The fall.** Halving the premium at every success would lose a block in every two or three to a producer whose least tip is hidden. Eight falls of a sixteenth undo more than one bump, so such a producer shows itself before the halving starts.
A premium of 437 times now ends after 17 successes, where it took 95.

**Measured,** with the proxy of field-1 and a going tip of 0.001 gwei:

| Sender | Highest price, in gwei | Coin for the 301 held payments | Coin for the next 600 |
| --- | --: | --: | --: |
| The coordinator of 47ddc915 | 354 | 2.7 | 4.5 |
| The coordinator | 0.029 | 0.00003 | 0.000017 |
| The coordinator, with no throttle | 0.042 | 0.0003 | 0.000022 |
| The gateway, with instant payments | 0.026 | 0.00012 | 0.000018 |

Each row is one run. The one with no throttle shared its cores with two other networks, and bumped for batches that were late.
Payments still wait for the throttle: a batch carries its checkpoint's proof, which here was over the limit, and a gateway's small batch waits behind its large one.
