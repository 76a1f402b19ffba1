Status: open
Test: go test -C lab ./sim -count 1 -run '^TestNoBatchIsSentBehindAGapInTheNonces$'

# If one request of a group is lost, the rest are sent behind a gap in the nonces

**How it shows.** At ee10c79, seed 86015813 (`storm`) ends with "bad batch at tick 278: nonce 135 was sent to ashgrove, and nonce 134 never was".

**Cause.** Beyond 16 batches in flight, `Group.Submit` sends up to 32 at once, and repeats those that failed only when all have been answered ([coordinator-25](bug-coordinator-25.md), 860a60e).
The simulation's check is older than groups. It wants every lower nonce to have reached the node first, and does not see a request that failed on the way. The coordinator skipped no nonce.

| Run of the seed | Result |
|---|---|
| Log each send and group | Nonces 128 to 159 are one group. The node fails 5% of requests, and 134 gets "connection refused". `Underbid` is never called |
| At 560b19e | The same failure, at the same tick and nonces |
| Without groups | It passes |
| Only log the gap, and play on | 134, 140 and 148 are repeated in the same second, and the next block has every nonce from 112 to 190. Only 113, which was in no group, reverts. Every other check passes |
| The same, and give up the repeat of 134 | It goes a second later, and those behind it go again unchanged. All are in that same block, where they revert with those ahead of the gap, because the story now pauses the bridge first. Every other check passes |

**What it costs a user.** In these runs nothing: no block was missed, and nothing wrong was delivered. By reading, the releases behind the gap wait for a round trip, or for the coordinator's next attempt if the repeat fails too,
as they would behind a single batch that failed. Up to 31 batches of that group stay in the mempool meanwhile. If the gap is then filled by a batch that was planned differently, they can revert, which costs the operator gas.

**Why it is open.** No fix has been tried. By reading, requests that travel together cannot rule out a gap, and sending them one by one brings coordinator-25 back, which is worse.
The check probably needs to allow a gap within a group, and to demand that it is closed. That has not been written or reviewed, so the check is unchanged, and other seeds can fail in this way.

**Test.** That seed, which is expected to fail.
