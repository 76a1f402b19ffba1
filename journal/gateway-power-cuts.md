# The gateway under real power cuts

**Question.** Do acknowledged payments and P5 survive real power cuts and partitions at five times peak, with operators 80 ms apart?
That is 1,500 + 1,500 payments a second through the gateway, with both ledgers under Ethereum's limits.

**Answer.** Yes, in both full runs. Each had 1,798,503 acknowledged payments, and none was lost, paid twice or misreported.
The worst minute's p99 was 28.1 s for mints and 26.0 s for releases, so P5 holds with little to spare. A first run failed, and the runs found three faults in the product.

One machine cannot answer the question. A killed process keeps its page cache, so a commit that was never synced survives. Its peers get a reset at
once, where a machine without power says nothing. [Earlier power cuts](separate-machines.md) were at peak, before there was a gateway,
and before the ledgers' nodes changed how they store state.

## What is promised, and what judges it

The list was made from the manual and the runbooks, by a model that wrote none of the gateway.

| Promise | Violation in the clients' record |
| --- | --- |
| A 200 means that the payment is on disk, and survives a power cut of PostgreSQL or of any replica | `payment_lost`, `misreported` |
| A request may be repeated at any replica, and is paid once | `paid_twice`, on any branch |
| The same key and body always give the same payment | `misreported`. **Added:** `created` must not change |
| A 4xx other than 429 changed nothing, and a stored key is never refused | `refused_but_paid`, `misreported` |
| A payment that failed was not paid, and will not be | `misreported`; `payment_lost` if it had no cause to fail |
| Nothing else leaves the treasury | `unrequested` |
| Each payment is followed to its end, and reported as the ledgers show it | `not_drained`, `misreported` |
| A final status never changes | **Added:** `misreported` if an event follows a final one |
| Each end makes an event, and events' numbers rise | **Added:** the last event must equal the reported end |
| Another replica takes over within seconds | No limit is stated. The gaps are measured below |
| P1 to P4 | The checker's rules for the ledgers |
| P5 | Both p99s under 30 s. **Added:** in every minute too |

The checker had two blind spots. An ID is the hash of its key, so comparing IDs could not show a payment that was lost and then stored again by
a copy of its request. And it read each payment only after the last fault, so a status that a power cut took back was never seen.
With `follow_events`, the load now reads each event about 0.1 s after it appears.

These runs do not exercise cancelling, screening, webhooks, spending limits, instant payments, reorgs, refunds, SQLite, a standby database or recovery from a backup.

## Layout

There were 15 virtual machines with AMD EPYC processors, 53 cores in all and 4 GiB for each core. Their traffic went through tunnels that used their own cores.
Such machines vary in speed by up to a factor of two, so compare single runs with care.

| Machines | Each runs | Cores each |
| --- | --- | --- |
| 3 | a validator of each ledger; two also run an API server | 6 |
| 5 and 1 | a signer or the monitor, with its two nodes | 3 |
| 2 | a coordinator | 2 |
| 2 | a gateway | 3 |
| 1 | PostgreSQL 15, with no standby | 2 |
| 1 | the clients and the checker | 5 |

The last four are the company's, and were a few milliseconds apart. Every other pair was 80 ms of round trip apart, so the gateways and the coordinators were that far from all their nodes.

```sh
trestle-lab plan --dir net --hosts alder,birch,… --scenario lab/scenarios/hosts/gateway-power-cuts.toml   # 14 hosts
trestle-lab up --dir net --host alder   # on each host, and again after a power cut
trestle-lab run lab/scenarios/hosts/gateway-power-cuts.toml --attach net --out result
```

A power cut killed a machine's processes without closing their connections, and dropped its unsynced writes. As a control, each machine appended the time to a file
that it never synced. Every cut took the end of that file, and the database's machine lost 39 to 397 s of it. No disk block was ever half written.
In a *silent* cut the machine was first taken off the network, so that its peers got no reset.

## The timetable

Steps ran up to 6 s late. The last column is from the clients' record: the longest that a request waited for its acknowledgement, in runs 2 and 3. A blank is under a second.

| At, s | For, s | Fault | Slowest, s |
| --- | --- | --- | --- |
| 30 | 10 | power: the database | 15.2, 15.2 |
| 65 | 20 | silent: the standby gateway | 2.2, 2.1 |
| 105 | 15 | power: the leading gateway | 2.1, 0.9 |
| 135 | 45 | power: operators 4 and 5, silent from 150 s | |
| 150 | 30 | silent: the active coordinator | |
| 205, 255, 305 | 15 | power: each pair of validators in turn, the first and last silently. That hit each ledger's leader once or twice | |
| 345 | 15 | the leading gateway cannot reach the database, but still reaches its clients and the ledgers | 4.1, 4.2 |
| 380 | 30 | split from the rest: both ledgers' leaders, operators 1 and 2, coordinator 2 and the leading gateway | 2.1, 2.1 |
| 435 | 10 | silent: the database | 30.7, 23.4 |
| 465 | 25 | one way: the active coordinator is not heard | |
| 505 | 20 | both gateways cannot reach the ledgers | |
| 520 | 5 | power: the database, while it is the only record of about 40,000 acknowledged payments | 12.4, 11.1 |
| 565 | 15 to 25 | power: the database, both gateways, coordinator 2, and operators 1 and 3 | 23.8, 24.1 |

## The runs

| Run | Commit | Verdict | Mint p99: all, worst minute | Release p99: all, worst minute | Acknowledged to a block, p99 |
| --- | --- | --- | --- | --- | --- |
| 1 | 5605260, with fix 1 | **Failed,** and was stopped after six minutes | | | 184 s for burns, from when they were due |
| 2 | 81458b9 | passed | 25.2 s, 28.1 s | 22.1 s, 24.6 s | 72.7 s |
| 3 | 0b187b1 | passed | 19.2 s, 22.2 s | 24.0 s, 26.0 s | 40.4 s |
| 4, short | a049113 | passed, with 299,994 payments | 10.1 s, 10.1 s | 12.0 s, 12.3 s | 13.7 s |

In runs 2 and 3, 1,797,615 payments succeeded, each as its own transfer. The other 888 failed and moved nothing, because Brindle refuses their recipients.
Clients repeated 229,211 and 206,260 requests for want of an answer. Nothing was paused, and every machine came back by the same command, with no recovery.
Other changes landed between the runs, so only the effects named below belong to each fix. The reports are `results/hosts-gateway-*.json`, with releases thinned to each 12 seconds' worst.
Run 1 was stopped before its payments were sent or read back, so its report counts those as lost or misreported. It has no double payment.

1. **The lab's PostgreSQL admitted only local clients.** A trial on loopback addresses had missed that. It was fixed before run 1's clock started.
2. **Sponsored burns reached the ledger at 800 a second,** with the processors half idle (run 1). Their queue filled after four minutes, and the gateway stopped taking more.
   As those clients' retries grew, other acknowledgements slowed to 5 s. We first suspected the judging of orders, but that took 0.7 s for 2,000.
   The cause was following: sealing waits until batches are found in blocks, a visit to a batch makes up to ten round trips in turn, and the leader managed two visits a second.
   Running more visits at once needed no new logic, where shortening each would have changed the tracing that every answer shares. With 8 and 16, run 2 cleared backlogs at 2,400 burns a second, in 419 MiB.

   | Visits at once: to find batches, and to follow them | 16 batches are found within | They are seen to succeed within |
   | --- | --- | --- |
   | 2 and 3 | 7.5 to 8.2 s | 2.4 s |
   | 4 and 6 | 3.0 s | 1.0 s |
   | 8 and 16 | 1.0 to 1.4 s | the same instant |

   Those are three runs each of `TestALeaderFollowsFiveTimesPeakThroughDistantNodes`, on a simulated clock.
3. **The gateways sent nothing for 18 s after the partition of 505 s had healed** (run 2). The checker has no rule for that, and it showed only in the progress lines.
   The client reads on WebSockets that no probe watched, and go-ethereum does not ping one that is being written to, so only TCP's next retransmission ended the stall.
   A request for the head now drops a connection that has been silent for 4 s. In run 3 sealing resumed after 4 s.
4. **That fix made burns pause for about 4 s at a time while one validator was silent** (run 3). A node that hangs is meant to be waited for once, but a request that was abandoned with
   its connection counted as a sign of life. Run 4 tried the fix with 100 s of traffic, Ashgrove's confirmations at 2, 3 and 4, and only the two silent cuts of validators.
   Around those cuts 7 blocks had no burns, against at least 15 in run 3. The pauses that remain, of up to 3 s, were not traced. The whole timetable has not been played since this fix.

## What is left

- **P5 has little slack at this rate.** The Minter takes about 1,820 mints a second and 1,500 arrive, so each block without a delivery takes five more to make up.
  Run 2's worst minute came while the validators were failing in turn, when about one block in five had no delivery. Why those blocks were missed was not traced.
  The worst releases missed one Ashgrove block when the active coordinator was lost.
- **Without a standby, a power cut of the database also costs its replay.** That took up to 12 s, for 900 MB of log. The gateways answered within a second of its end.
- **Another replica led within 4 s** whenever the leader lost its power or its database.
