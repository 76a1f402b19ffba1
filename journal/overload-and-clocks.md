# Falling behind, a wrong clock, and too many clients

A review found three ways in which a service under strain gave the wrong account of itself, or hurt the wrong client.
The options that lost here were rejected by reasoning, and were not built.

## A service that falls behind

A signer 500 ms from its node fell ever further behind 1 s blocks. Every step succeeded, so it reported `signing`.

| Option | Verdict |
| --- | --- |
| Compare the processed block's timestamp with the clock | It confuses a slow service with a halted ledger or a wrong clock, and needs a limit for each block time |
| Read the head again at the end of each step | It says nothing while a slow step is running, and each step is longer than the last |
| Time how long news of a block waits until a step has finished with it | **Chosen**, as `service.Lag`. It uses only intervals, costs no request, and does not depend on how the follower works |

Behind a proxy that added 900 ms to each round trip to Brindle, a real signer's lag passed 10 s within 21 s of its start and
reached 42 s in a minute, and the feed, `/readyz`, the metrics and the log all said so.

The feed says `abstaining`, with the reason. A fourth state would be more exact, but every reader of the feed would have to
learn it, and each would treat it as it treats `abstaining`: this signer cannot be counted on.

## A signer whose clock is fast

The signer compared its node's newest block with its own clock. With the clock two minutes fast it abstained for good, and
said that the node was stale.

| Option | Verdict |
| --- | --- |
| Only change the message | The signer is still lost to the quorum, and one bad time server could take three |
| Call a node fresh while its head advances | A node that replays history from an old disk advances too, and must not vote |
| Believe the two ledgers when they agree on the time | Two nodes that were restored from one snapshot agree as well |
| Believe them when they agree, and both advance in real time | **Chosen.** The head's age grows on a stopped node and shrinks on one that replays, so it must hold steady for `max_head_age` |

The price is that a signer which starts with a fast clock abstains for the first two minutes, and needs both nodes. A
signer whose two nodes are delayed by the same amount looks the same, and signs late what the others signed earlier.
Finality is counted in blocks, so that costs time and not safety. The warning names both causes, and the state stays
`abstaining` ([signer-12](bugs/signer-12.md)).

## Too many connections and streams

A listener closed its quietest connection when it had 4,096. A stream never changes state, so it was always the quietest,
and 4,100 idle connections cut it. Closing idle connections first would let 4,096 long polls shut out every newcomer.
Closing those of the busiest address fails behind a proxy, where all have one address. The limiter now does both: it takes the
larger class, idle or busy, and within it the client that holds the most. It scans the clients only while it is full.

Each client could hold an eighth of the API's 256 streams, so eight addresses took all. Evicting the largest holder's
stream would need 256 addresses to defeat, but would let them cut a merchant's streams. The allowance now shrinks as the
places fill, and nobody is evicted: greedy clients get 32, 26, 22, 18 and so on, and the 92nd takes the last place.
