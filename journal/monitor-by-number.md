# The monitor on the second contracts

## The problem
Three of the monitor's costs grew with things that we do not control. It read a block's logs whole, so one block of 72,000
deposits left a thief inside that block unproved. It searched history for the last resume, which took 68,000 requests on a
year-old bridge. And it sent every request after the one before, more than a dozen for each new head.

## What replaced them
| Before | Now |
| --- | --- |
| A search of `Paused` and `Resumed` logs, with rules for findings that an unread resume might answer | `lastPause` in the state. The search, those rules and the grace period for unreadable logs are gone |
| The state at the resume said which cursors the admin had accepted, and a pruned node had lost it | A cursor is accepted if its block is older than the resume |
| Every head's `Delivered` logs were read | A head is state alone. One chunk of the inbox is read only when a cursor passes the source's last final entry |
| A window of whole blocks moved toward an entry | An honest cursor usually equals a tally that the monitor has already seen, which costs nothing. Otherwise one chunk is read by number |
| The review read forward through every block | It goes backward along the cursors' block pointers, 64 chunks at a time |

The verifier now makes no request. It runs on what is cached and notes what it lacked, all of that is read in one round, and it
runs again. That is what lets six lanes share a round trip.

`repairedAt` cannot replace the time of the resume in the solvency check, as we had expected. The Vault can be repaired and
resumed while the monitor's Brindle node shows a block between the two repairs. That block is newer than the Vault's repair, and
the sum shows a shortfall that is not there. So `repairedAt` only bounds which delivery logs count.

## Measurements
All are in simulated time, on real bytecode, with pruned nodes behind a provider's limits (`go test -run Scale ./internal/services/monitor`).

| Case | Result |
| --- | --- |
| An empty disk on a year-old bridge with a billion transfers, 50 ms a request | Both heads checked after 0.3 s and 30 requests |
| 39 thefts there, before and after the start | The Minter is paused within 14 s and the Vault within 25 s. It was 28 s |
| Nodes 500 ms away | The longest step takes 3.5 s. The Minter is paused within 16 s and the Vault within 26 s |
| A cursor 3,000,000 entries behind | The worst step takes 0.6 s and reads 0.6 MB. The monitor holds under 1 MB, and a diverted entry is paused in 2 s |
| A cursor inside a block of 200,000 entries | The worst step takes 0.5 s and reads 139 KB, exactly as in a block of 40,000. A diverted entry is paused in 2 s |
| A thief who takes all that the default caps allow, from each second of Ashgrove's block | At most 15,750,000 from the Minter and 21,500,000 from the Vault |
| The same with `count_on_next_slot`, since [removed](bugs/monitor-4.md) | At most 5,750,000 from the Minter. The Vault loses 10,500,000 in 10 of the 12 phases |

The test ledger puts the pause last in its block, so the Vault's second bucket is lost there even though the pause pays more.

What failed first: the first step at 500 ms took 6 s, which raised `falling_behind`. It read the opening state and then the final
one, and began the review as well. It now reads the two together, and leaves the review to the second step.

The pause now asks `Governance` and records its block, so its gas limit rose from 37,430 to 70,221. Under stock geth's fee cap
its highest bid therefore fell from 26,000 to 14,000 gwei, although the total that it can pay is the same.

## A move to a successor
| Option for the old monitor | Outcome |
| --- | --- |
| Stop checking the reserve once an end has retired | Simple, but a drain in the handover's block would pass as part of the move |
| Check the handover's `Transfer` log | A node can leave out a log, and a monitor that was down needs old blocks |
| Read the reserve at the successor, less the successor's own transfers (chosen) | The slack is the same before and after, so reorgs and either order of ledgers need no special case |

These were compared by reasoning. For the new monitor we considered adding the predecessor's tallies to its slack, but then a
repair of the predecessor would pause the successor. It checks no reserve while both ends wait, since the old monitor does.

## Early deliveries are still only alerts
Three kinds of true but early delivery raised only `suspicious`. The one that merely raised `due` went away with `due`. We looked
for proof of the other two in the new events and found none. Every block number in them is one of their own ledger, so a shorter
branch still explains a few missing confirmations, and a sequencer's catch-up or a reorg still explains an old timestamp. Proof
would need the signers to sign the source's time of finality, and the inbox to refuse a block stamped before it.

## What is still not bounded by design
The fallback for pruned blocks reads the token's `Transfer` events, which have no chunks, together with the same blocks'
deliveries. Its range shrinks to one block, so only the block's gas limit bounds the reply. It never delays a head by more than
one request, it backs off, and after seven failures it passes over the block with an alert.
