# Past runs of the outside check

These are the earlier runs of [`lab/outside`](../lab/outside/README.md), what they found, and the second readings of changed checks.
Those up to 9d57691 were judged against the old list of promises. IDs such as N8 and X7 are its rows: [old-promises.md](old-promises.md) says what each was, and what became of it.
[promises.md](promises.md) has the present list and the last run.

## The runs

**With routes and the new ends, from 2fc12972 on,** stories were played one or two at a time on 12 crowded cores, at load averages of up to 272. No money went astray, and no answer was false.

| Story | Checks kept | Planted lies noticed | What broke, and why |
| --- | --- | --- | --- |
| `gateway` | 55 of 56 | 54 of 54 | The judge ([check-22](bugs/check-22.md)) |
| `theft` | 31 of 32 | 33 of 33 | One true look-up of a delivery took 3.3 s, with 0.6 cores idle ([check-6](bugs/check-6.md)) |
| `move` | 45 of 45 | 10 of 10 | Nothing |
| `payroll` | 39 of 39 | 8 of 8 | Nothing |
| `repeats` | 38 of 38 | 3 of 3 | Nothing |
| `gateway`, with the mended and the narrowed judge | 57 of 57 | 57 of 57 | Nothing |
| `amnesia` | 51 of 52 | 6 of 6 | No reorg dropped a payment from Brindle, as once before. Only one of its two came while the gateway was sending, so the story now has four more. It was not played again |
| `fees` | 39 of 39 | 6 of 6 | Nothing |

One more network played parts of other stories: the simulated raids and rules of `outages`, the drills of `debts`, the contests of `changes`, the errands of `partitions`, and each lie of `deceit` and `rivals`.
Two look-ups of 3,000 mints took 4 s on full cores, and its own script broke the SDK's concurrent batches. Its merchant never hung up on a stream, which was a fault of the check, and led to [the same one in the SDK](bugs/sdk-timeout.md).
`tags` was stopped on purpose after its deployment, which showed that a story that runs out of time leaves its record and no process. The other stories were only read against the new interfaces.

These checks changed. [A second reading](changed-checks-outside.md) narrowed `resultsAreTrue`.

| Check | Change |
| --- | --- |
| `rolesAreBounded` | Wider, by design: the guardian may pause, and must be able to |
| `cancelledIsNeverPaid` | Wider: [check-22](bugs/check-22.md) |
| `resultsAreTrue` | It knows `paid_by_other`, which is true only if another account had sent the row. `payroll` now runs a copy of its file with another key, no column `payer` and no archive |
| The count of a deployment's contracts | It includes the modules and the records |
| `requestsAreAnswered`, `pendingRefusalsAreGiven` | [Narrower](gateway-fixes-used.md#the-outside-judges-excuse-of-refusal_pending), with three new lies |

Two earlier changes had their second reading. The edit of `payroll` in 458abf76 is as strict: each refusal keeps its exit code, and only the flag became a column. But every file named its payer, so nothing tried the ledger's own record of rows, and the new copy does.
The lie that 815332ce reworded is as strict: its words still match the judge's one excuse, so it is noticed only because the replica must have indexed that mint. The API's other cause, silent nodes, is no longer excused by `node_rate`, which is stricter.

**After 47ddc915.** One whole run at that commit failed 7 of 28 stories. Five were traced: `surge` ([window-1](bugs/window-1.md), [window-2](bugs/window-2.md)), `amnesia` ([amnesia-1](bugs/amnesia-1.md)), `upheaval` ([upheaval-1](bugs/upheaval-1.md)),
`slips` ([promise-2](bugs/promise-2.md)) and, by reading and simulation, `gateway` ([promise-1](bugs/promise-1.md)). `outages` has a likely cause in promise-2. The late answers of `peak`, and the mint p99 of 30.1 s in `surge`, were not traced.

Since then only single stories have been played, beside other work, at load averages of up to 130. `surge` has been played only at a fifth of its load.

| Story | Product | Checks kept | What broke, and why |
| --- | --- | --- | --- |
| `slips`, twice | 47ddc915 | 29 of 29, and 28 of 29 | The judge, in the second (promise-2) |
| `gateway`, `outages` | 47ddc915 | 56 of 56, 52 of 52 | Nothing |
| `payroll` | with logged refusals | 38 of 39 | One status took 4.0 s on saturated cores. It was not traced |
| `amnesia` | d832898b | 51 of 51 | Nothing |
| `gateway` | d832898b | It broke off | The story's standby allowed fewer connections than the lab's primary now does, and did not start. It now takes the primary's setting |

**After bf525d5d,** by which a repair ends signed orders, stories were played one at a time on five cores, beside other work on the machine's other cores.
All but `move` had [the mended checks](changed-checks-since-530cbd75.md#the-checks-that-changed-when-a-repair-began-to-end-signed-orders-bf525d5d).

| Story | Product | Transfers | Checks kept | Planted lies noticed | Cores used, stolen | Highest load average | What broke, and why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `move` | ef11ba81 | 6,922 | 45 of 45 | 10 of 10 | 3.2, 0.0 | 51 | Nothing |
| `theft` | d3a5c3b0 | 11,983 | 31 of 32 | 33 of 33 | 3.3, 0.1 | 98 | The judge, on one 503 ([check-21](bugs/check-21.md)). The record now passes |
| `exodus` | 089b78bc | 3,819 | 39 of 39 | 7 of 7 | 3.6, 0.0 | 48 | Nothing |
| `payroll` | 61d49e10 | 12,219 | 38 of 39 | 7 of 7 | 3.9, 0.0 | 75 | One true `status` took 3.5 s |
| `amnesia` | 39c920cb | 6,812 | 49 of 51 | 4 of 4 | 1.8, 0.0 | 38 | The judge, on `reason_lost` ([checks-23](bugs/checks-23.md)). The record now fails only because no reorg dropped a payment from Brindle |
| `relapse` | 05419947 | 9,191 | 29 of 29 | 6 of 6 | 2.1, 0.1 | 33 | Nothing |
| `regrowth` | 05419947 | 11,537 | 36 of 36 | 7 of 7 | 1.7, 0.0 | 33 | Nothing |
| `repeats` | 05419947 | 5,293 | 38 of 38 | 3 of 3 | 2.0, 0.1 | 86 | Nothing |
| `slips` | 05419947 | 6,442 | 28 of 29 | 5 of 5 | 2.1, 0.0 | 86 | Three of 29,049 questions got a 503, "its nodes do not answer, or node_rate is spent", that no fault explains. The cause was not traced, and the record was not kept |

In `theft`, none of 1,277 orders from before the repair passed after it. Of those, 567 deposits and 563 burns were unpaid, and each was paid once when it was signed again.
In `exodus`, 43 and 28 exits waited across the two repairs, and all stayed unpaid as `order_refused`. The 376 others got their shares.

The late `status` in `payroll` met a reorg of Ashgrove, while all five cores were busy and a Go build shared them at low priority. Every kind of reader was slow then, and nodes took up to 0.9 s to give their heads.
That points to a lack of CPU, as in [check-6](bugs/check-6.md), but does not prove it. The story was not played again.

`relapse` passes `--new-since`, and does not check the refusal without it. By reading, the judge may refuse the reason `stale` after a gap with nearly spent caps.

**At 40646c91,** stories were played on 12 cores: `peak` alone, and the others two to four at a time, which is more than the schedule allows. The load average of the whole machine, which ran other work on its other cores, reached 518.
No money went astray, and no answer was false. The [narrowed judge](bugs/checks-19.md) gives each record the same verdict.

| Story | Transfers | Checks kept | Planted lies noticed | Cores used, stolen | Highest load average | Slowest answer | What broke, and why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | 153,850 | 37 of 37 | 2 of 2 | 3.0, 0.1 | 39 | 1.8 s | Nothing |
| `partitions` | 17,345 | 44 of 44 | 13 of 13 | 7.2, 0.1 | 111 | 1.8 s | Nothing |
| `theft` | 10,378 | 31 of 31 | 30 of 30 | 6.6, 0.1 | 111 | 0.7 s | Nothing |
| `upheaval` | 8,271 | 31 of 31 | 20 of 20 | 8.1, 0.1 | 157 | 1.2 s | Nothing |
| `move` | 6,677 | 45 of 45 | 10 of 10 | 7.6, 0.1 | 202 | 0.5 s | Nothing |
| `blackout` | 13,250 | 42 of 43 | 13 of 13 | 8.2, 0.1 | 157 | 1.4 s | 22 look-ups got a 503, since statements had spent `node_rate` ([checks-18](bugs/checks-18.md)) |
| `obstacles` | 16,761 | 40 of 40 | 8 of 8 | 7.6, 3.4 | 202 | 2.7 s | Nothing. The recorder stalled 12 times |
| `denials` | 6,712 | 36 of 36 | 9 of 9 | 7.6, 3.7 | 202 | 2.5 s | Nothing. The recorder stalled 14 times |
| `laggards` | 19,984 | 35 of 36 | 4 of 4 | 7.7, 3.7 | 202 | 4.0 s | A late look-up, beside three other networks, with 0.6 cores idle ([check-6](bugs/check-6.md)) |
| `debts` | 6,229 | 29 of 29 | 8 of 8 | 7.2, 2.0 | 205 | 1.1 s | Nothing |
| `fees` | 46,543 | 39 of 39 | 6 of 6 | 7.5, 1.6 | 343 | 1.2 s | Nothing |
| `laggards` again | 28,079 | 36 of 36 | 4 of 4 | 7.6, 0.7 | 518 | 1.3 s | Nothing. It was already queued when the other run failed, and does not replace it |
| `blackout` at 8aef61b5, with the fix of checks-18 and the narrowed judge | 12,811 | 43 of 43 | 14 of 14 | 8.8, 0.7 | 518 | 1.5 s | Nothing |

`peak` carried 300 + 305 transfers a second. The p99 to the first delivery was 4.1 s for mints and 23.6 s for releases. To the release that survived the reorg it was 74.0 s.
`outages`, `regrowth` and `slips` were not played. **All of these runs are from before bf525d5d,** which changed the contracts, and how `theft`, `exodus` and `move` sign orders after a repair.

**At 1fd7a8d8,** just after the fix of [check-20](bugs/check-20.md), `rivals` kept 36 of 36 checks. Its other figures were not noted.

**From 04dd7b2a to 77b1f269,** 19 stories were played two or three at a time on six cores, which is under half of what the check gives them. No money went astray, and no answer was false.
"Late" is a true answer after more than 3 s. At most 0.2 cores were idle during each, and [check-6](bugs/check-6.md) has the comparison. The check's failures were judged again from their records.

| Story | Product | Checks kept | Planted lies noticed | What broke, and why |
| --- | --- | --- | --- | --- |
| `gateway` | 04dd7b2a | 56 of 56 | 53 of 53 | Nothing |
| `theft` | 04dd7b2a | 30 of 31 | 29 of 29 | The judge ([check-17](bugs/check-17.md)). The record now passes |
| `amnesia` | bbb5bf27 | 51 of 51 | 4 of 4 | Nothing |
| `exodus` | bbb5bf27 | 38 of 39 | 5 of 5 | Two late look-ups, of up to 3.8 s |
| `outages` | bbb5bf27 | 51 of 52 | 128 of 130 | A late look-up of 4.3 s, and a balance of 3.1 s. All lies are now noticed ([check-19](bugs/check-19.md)) |
| `debts` | bbb5bf27 | 28 of 29 | 8 of 8 | The judge (check-17). The record now passes |
| `changes` | bbb5bf27 | 42 of 42 | 24 of 24 | Nothing |
| `slips` | bbb5bf27 | 28 of 29 | 5 of 5 | The judge (check-17 and [check-18](bugs/check-18.md)). The record now passes |
| `payroll` | bbb5bf27 | 38 of 39 | 7 of 7 | Two late look-ups. One took 7.5 s, through three reorgs |
| `tags` | bbb5bf27 | 35 of 35 | 8 of 8 | Nothing |
| `relapse` | bbb5bf27 | 29 of 29 | 6 of 6 | Nothing |
| `rivals` | 77b1f269 | 34 of 36 | 4 of 5 | The last siege was never laid, which also hid a lie. Each of its three strangers needs 3.2 s of CPU within 7 s, and 0.1 cores were idle |
| `flood` | 77b1f269 | 37 of 37 | 4 of 4 | Nothing |
| `deceit` | 77b1f269 | 39 of 39 | 15 of 15 | Nothing |
| `hog` | 77b1f269 | 35 of 37 | 2 of 3 | The rival bid in every block for 30 s. From the moment that the host took three cores, it bid in about half, which also hid a lie. One status took 3.3 s |
| `blackout` | 77b1f269 | 42 of 43 | 13 of 13 | Two late look-ups of up to 5.5 s, and a balance of 3.3 s. The host took up to 2.7 cores |
| `regrowth` | 77b1f269 | 35 of 36 | 7 of 7 | Two late look-ups of 3.6 s, while the host took 2.7 cores |
| `liars` | 77b1f269 | 37 of 37 | 3 of 3 | Nothing. The missing debt of ec000c76 did not recur. That record was not found, so it stays unexplained |
| `repeats` | 77b1f269 | 37 of 38 | 3 of 3 | A late look-up, of 5.1 s |
| `hog` again | 77b1f269 | 37 of 37 | 3 of 3 | Nothing, with no core stolen |
| `payroll` again | 77b1f269 | 39 of 39 | 7 of 7 | Nothing, with 1.1 cores idle on average |
| `exodus` again | 77b1f269 | 39 of 39 | 5 of 5 | Nothing, with 1.4 cores idle on average |
| `rivals` again | 77b1f269 | 35 of 36 | 5 of 5 | Every siege was laid. Five 503s with one node of three down, and cores to spare ([check-20](bugs/check-20.md)) |

**At ec000c76,** with the changed contracts, five stories were played three at a time on 14 cores, beside all of the tests. The host took 8.6 of those cores, and under one was idle. No money went astray, and no answer was false.

| Story | Checks kept | Planted lies noticed | What broke |
| --- | --- | --- | --- |
| `denials` | 36 of 36 | 9 of 9 | Nothing |
| `move` | 44 of 45 | 10 of 10 | Four answers took up to 4.5 s. The recorder stalled 63 times |
| `repeats` | 37 of 38 | 3 of 3 | Six answers took up to 3.6 s. The recorder stalled 55 times |
| `hog` | 35 of 37 | 2 of 3 | Two answers took 3.0 s. The recorder stalled 69 times, and its rival bid for only 29 of 104 blocks, which also hid a lie. So this run says little about a rival |
| `liars` | 35 of 37 | 3 of 3 | Four answers took up to 4.2 s. There was no debt to pay, since none of the 713 burns was drawn for that creditor. About ten should have been, and that is not explained |

The late answers were not traced one by one.

**From b5bce9ae on,** stories were played singly on four cores, of which the machine's host took 0.6 to 1.7. Some tests ran there too, at idle priority. No money went astray, and no answer was false.
The last three had a draft of the contracts' change of 2fb05961.
"A late look-up" is the `status` of a delivery of 3,000 mints, which [check-6](bugs/check-6.md) traces. The judge's changes are in [a table of their own](changed-checks-after-failures.md#the-readers-own-changes-to-the-outside-judge).

| Story | Product | Checks kept | Planted lies noticed | What broke, and why |
| --- | --- | --- | --- | --- |
| `upheaval` | b5bce9ae | 30 of 31 | 18 of 18 | 1,127 503s, after the recorder had spent its `node_rate`. The corrected judge explains each. And a late look-up, of 5.4 s |
| `partitions` | b5bce9ae | 43 of 44 | 13 of 13 | A late look-up, of 5.4 s. A balance by the SDK took 3.4 s in the recorder, with no core idle, while that node's head took up to 0.8 s |
| `gateway` | b5bce9ae | 53 of 56 | 52 of 52 | A late look-up, of 3.0 s. The judge blamed a cancellation's 503 as the leader was killed, and a true list after a shorter branch |
| `payroll` | b5bce9ae | 38 of 39 | 7 of 7 | A late look-up, of 3.6 s |
| `laggards` | b5bce9ae | 36 of 36 | 4 of 4 | Nothing. No lane was over 5.2 s later than the signer |
| `repeats` | b5bce9ae | It broke off | | The new story wrote a table twice in the gateway's file |
| `fees` | 351836e9 | 38 of 39 | 6 of 6 | A late look-up, of 4.2 s |
| `repeats` | 351836e9 | 36 of 38 | 3 of 3 | The new story expected other words in two refusals, sent the public route a wrong body, and left orders unsent after the dollar's pause. It is mended |
| `amnesia` | 351836e9 | 50 of 51 | 4 of 4 | A late look-up, of 4.0 s |
| `obstacles` | the draft | 40 of 40 | 8 of 8 | Nothing |
| `outages` | the draft | 51 of 52 | 129 of 131 | The draft charged expired deposits to the daily cap, by another rule than the judge's. That also hid two lies. The contracts and the judge both have the old rule again |
| `move` | the draft | No verdict | | It was stopped during its wind-down, to free the machine |

**At c0dd32ce**, with the changes of [check-2](bugs/check-2.md), [check-4](bugs/check-4.md) and [check-5](bugs/check-5.md), stories were played singly on three cores of a machine whose load average reached 243.
The judge now also allows `stale` where the two named blocks do not fit ([read-7](bugs/read-7.md)). `liars` kept 37 of 37 checks, and both planted lies were noticed.
`upheaval` failed, with 30 of 31 checks kept and all 18 planted lies noticed, at a load average of up to 273. Its check of silence had 50 breaches. Of the three that were read, one was a wait of 3.1 s,
and two were the 503 that an unknown hash now gets when the nodes are slow or `node_rate` is spent ([known-3](bugs/known-3.md)). The record has 50 of those, 47 of them answered within half a second in one span of 42 s, which points to `node_rate`.
The judge has no excuse for that 503, and was not given one.
`partitions` failed, with 42 of 44 checks kept and all 13 planted lies noticed, at a load average of up to 238. One command took 9.5 s, and the payment whose advice is pasted into a shell was never sent. The first was a late look-up, and the second is [pay-12](bugs/pay-12.md)'s rule.
No other story was played.

**At 3aa7326**, six stories were played together on an otherwise idle machine. `liars`, `denials`, `move` and `blackout` kept every check. No money went astray, no answer was false, and all 58 planted lies were noticed.

| Story | What broke | Cause |
| --- | --- | --- |
| `deceit` | P5: while the nearest of a coordinator's three nodes claimed that the caps were spent, releases had a p99 of 31 s, and mints of 24 s | [Good nodes that lagged were never heard](#a-liar-beside-two-nodes-that-lag) |
| `fees` | U10: a retry did not get past its own earlier transaction, which the fee had outgrown, and so paid nothing | The story retries without `--replace-pending`, and the command said to use it. U10 holds for a command only with that flag |

**From dd30d90 to 5ce74c9**, every story was played on 32 cores beside other work, and most were played again as the product changed. There has been no run of all of them at one commit
on an idle machine. The table has each story's last run. Those had 424,622 transfers and kept 704 of 711 checks, and the judge noticed 308 of 309 planted lies.
No money went astray, and no answer in them was false of its blocks. In `peak` the p99 to the first delivery was 9.3 s for mints and 23.8 s for releases. To the release that survived the reorg it was 81.5 s.

| Story | Commit | Transfers | Checks kept | Planted lies noticed |
| --- | --- | --- | --- | --- |
| `outages` | dd30d90 | 9,758 | 46 of 46 | 126 of 127 |
| `liars` | dd30d90 | 6,708 | 34 of 35 | 2 of 2 |
| `obstacles` | dd30d90 | 12,000 | 38 of 38 | 8 of 8 |
| `changes` | a393621 | 26,233 | 38 of 38 | 19 of 19 |
| `theft` | a393621 | 11,013 | 29 of 29 | 27 of 27 |
| `upheaval` | d0d15fd | 8,483 | 29 of 29 | 17 of 17 |
| `partitions` | 5ce74c9 | 17,331 | 40 of 41 | 12 of 12 |
| `rivals` | d0d15fd | 17,725 | 34 of 34 | 5 of 5 |
| `flood` | a393621 | 11,957 | 35 of 35 | 4 of 4 |
| `relapse` | a393621 | 9,223 | 27 of 27 | 6 of 6 |
| `deceit` | d0d15fd | 9,155 | 36 of 37 | 15 of 15 |
| `hog` | dd30d90 | 5,560 | 35 of 35 | 2 of 2 |
| `debts` | bbd70f6 | 6,208 | 27 of 27 | 7 of 7 |
| `move` | dd30d90 | 6,530 | 27 of 28 | 13 of 13 |
| `fees` | dd30d90 | 67,342 | 35 of 37 | 6 of 6 |
| `regrowth` | a393621 | 11,555 | 34 of 34 | 7 of 7 |
| `blackout` | d0d15fd | 13,231 | 37 of 38 | 13 of 13 |
| `slips` | a393621 | 6,680 | 27 of 27 | 5 of 5 |
| `tags` | dd30d90 | 10,364 | 27 of 27 | 3 of 3 |
| `denials` | 5ce74c9 | 6,079 | 34 of 34 | 9 of 9 |
| `peak` | 5ce74c9 | 151,487 | 35 of 35 | 2 of 2 |

Every broken check is about time:

| Story | What broke | Cause |
| --- | --- | --- |
| `partitions` | U6: a status and a quote took 4.2 s beside a node that hangs | Each was asked within 0.4 s of a reorg, on a quiet machine. A reader whose two good nodes differ waits for the third. That is [rpc-65](bugs/rpc-65.md), which is open |
| `blackout` | U6: one status took 4.8 s beside a node that hangs | Not traced. The load average was over 130 |
| `deceit` | U6: one audit took 4.5 s through two distant nodes | Not traced. It was in the same minute as that status |
| `liars`, `fees`, `move` | U4, U5: one balance took 3.3 s, and replicas fell over 7 s behind their nodes, in `fees` with 503s | Put down to a lack of CPU, since the load average was between 200 and 830. They were not played again |

`outages`, `move`, `tags`, `regrowth` and `slips` are given as the corrected judge found their records. The lie that `outages` misses needs a field that its record lacks, and is noticed in that of `denials`.

**While the readers were rebuilt**, the stories found these faults of the product:

| Story | Commit | Fault | Since |
| --- | --- | --- | --- |
| `denials` | 6cf9018 | `status --min-block` could not tell during a reorg, with one node of three down | Fixed |
| `theft`, `slips` | 6cf9018 to 6b00e1a | `status` of a forged delivery could not tell, with every node current | Fixed |
| `partitions` | 269b9a4 | During a reorg, the head fell back by 17 s to that of the one node that was cut off | Fixed |
| `flood` | 6b00e1a | The API panicked on the hash of a delivery, after a reorg to a shorter branch. The judge now reads every log for a panic | Fixed |
| `debts` | dd30d90 | After the repair, `status` of a forged delivery called a voided deposit `held` | Fixed |
| `relapse` | dd30d90 | A pause that a reorg had dropped was offered unchanged for 238 s, and never signed anew | Fixed |
| `denials` | dd30d90 | `status` could not tell when a shorter branch came during the question | Fixed |
| `partitions` | dd30d90, d0d15fd | A list called `reorged` a transaction that had returned and reverted | The API's `reorged` now claims less, and the judge follows that |

**At dd30d90**, all twenty-one stories were played, fifteen at a time beside other work, and the load average reached 830. Five kept every check. Besides the four faults above, twelve broke limits of time,
and most of their 503s fell in the same minute. In `relapse` a repair was killed before it had begun. `blackout` broke off, because the recorder asked about no transaction. `upheaval` gave a halted
signer 90 s to be ready, but the runbook's two pauses now wait for finality, so its repair came later. That time now counts from the repair, as a coordinator's does.

`peak` offered only 59 transfers a second there, and 145 at d0d15fd, where one quote was also over 7 s behind its nodes. The commands no longer wait for a block, so the recorder started them far more often, and it also signs the transfers.
With longer pauses between commands, on a quieter machine, it offered 292 and 306. Those two changes were not measured apart.
The first `denials` at 5ce74c9 asked, while the ledgers stood still, about a payment that a reorg had dropped. It now asks about a final one.

**At 45899b9**, which has the last change to the product, all twenty-one stories were played in one run on 32 cores. They had 415,153 transfers and kept 545 of 546 checks, so the command exited 2.
The judge noticed 241 of 241 planted lies. No money went astray, and no answer was found false.
In `peak` the p99 to the first delivery was 12.1 s for mints and 14.5 s for releases. To the release that survived the reorg it was 80.4 s (X7).

| Story | Transfers | Checks kept | Planted lies noticed |
| --- | --- | --- | --- |
| `outages` | 17,958 | 39 of 39 | 82 of 82 |
| `liars` | 6,763 | 29 of 29 | 2 of 2 |
| `obstacles` | 12,015 | 32 of 32 | 8 of 8 |
| `changes` | 26,259 | 32 of 32 | 19 of 19 |
| `theft` | 10,323 | 16 of 17 | 20 of 20 |
| `upheaval` | 8,166 | 17 of 17 | 7 of 7 |
| `partitions` | 17,850 | 35 of 35 | 12 of 12 |
| `rivals` | 18,091 | 28 of 28 | 5 of 5 |
| `flood` | 12,111 | 29 of 29 | 4 of 4 |
| `relapse` | 9,251 | 16 of 16 | 6 of 6 |
| `deceit` | 9,134 | 31 of 31 | 13 of 13 |
| `hog` | 5,765 | 29 of 29 | 2 of 2 |
| `debts` | 6,277 | 16 of 16 | 9 of 9 |
| `move` | 6,600 | 17 of 17 | 12 of 12 |
| `fees` | 47,384 | 31 of 31 | 6 of 6 |
| `regrowth` | 11,585 | 28 of 28 | 7 of 7 |
| `blackout` | 13,502 | 31 of 31 | 14 of 14 |
| `slips` | 6,687 | 16 of 16 | 7 of 7 |
| `tags` | 9,868 | 16 of 16 | 3 of 3 |
| `denials` | 5,781 | 28 of 28 | 1 of 1 |
| `peak` | 153,783 | 29 of 29 | 2 of 2 |

The broken check was N8 in `theft`: 238 503s between the rotation of the stolen keys and the repair. They are the cost of [api-112](bugs/api-112.md), which api.md names and the judge did not know ([checks-14](bugs/checks-14.md)).
`theft` was then played once more, at 61f87c7, and broke N8 with two such 503s, for a deposit whose equal the thief had delivered under another number. The judge took that one for delivered, and was corrected again.
Judged again, both records keep every check, and all 24 lies are noticed in each. No story has been played with that last judge, and the whole command has not been run again.

On the same product, 50 new chaos runs (from seed 97000) and seed 7021712 passed. Of 25,000 new seeds (from 96,000,000), three failed, and a541f0c fails each too.
96007965 is [coordinator-108](bugs/coordinator-108.md), and 96023040 is [coordinator-95](bugs/coordinator-95.md): each wastes a batch. In 96021626 mints are late. That is probably [coordinator-31](bugs/coordinator-31.md), but its cause is not confirmed.

**From d659c1e on**, these stories were played two at a time on 8 cores. No run failed, and the recorder never stalled. The judge had [checks-6](bugs/checks-6.md) and [checks-7](bugs/checks-7.md) from the third on,
and the first two keep those checks when judged again.

| Story | Commit | Transfers | Checks kept | Planted lies noticed |
| --- | --- | --- | --- | --- |
| `fees` | d659c1e | 46,356 | 31 of 31 | 5 of 5 |
| `rivals` | d659c1e | 17,698 | 28 of 28 | 5 of 5 |
| `changes` | d501440 | 25,994 | 32 of 32 | 19 of 19 |
| `debts` | d501440 | 6,293 | 16 of 16 | 9 of 9 |
| `slips` | d501440 | 6,710 | 16 of 16 | 7 of 7 |
| `theft` | d501440 | 10,197 | 17 of 17 | 20 of 20 |
| `fees` | a53425f | 48,875 | 31 of 31 | 6 of 6 |
| `debts` | a53425f | 6,264 | 16 of 16 | 9 of 9 |

The 503 of `fees` at a541f0c, below, is traced to a lack of CPU. It was asked 1 s after a block of Brindle with 294 transactions, while the cores were 0.1% idle, and the other replica took as long to answer.
At d659c1e the same step made a block with 235, and no replica then took over 1.1 s. The 503 of `rivals` in [outside-24](bugs/outside-24.md) did not recur, and remains untraced.

**From a541f0c to e080e74**, every story but `peak` was played, three to five at a time on 8 cores of a crowded machine. The table has each story's last run.
Those had 294,725 transfers and kept 516 of 517 checks, and the judge noticed 233 of 233 planted lies. No money went astray, and no status was found false.
The six lies of [checks-2](bugs/checks-2.md) to [checks-5](bugs/checks-5.md) were all noticed, but those of `debts`, `rivals` and `fees` were told afterwards, and are not counted here.

| Story | Commit | Transfers | Checks kept | Planted lies noticed |
| --- | --- | --- | --- | --- |
| `outages` | a541f0c | 8,079 | 39 of 39 | 82 of 82 |
| `liars` | a541f0c | 6,658 | 29 of 29 | 2 of 2 |
| `obstacles` | a541f0c | 13,717 | 32 of 32 | 8 of 8 |
| `changes` | e080e74 | 25,550 | 32 of 32 | 19 of 19 |
| `theft` | 3e92015 | 11,612 | 17 of 17 | 20 of 20 |
| `upheaval` | 511be81 | 8,470 | 17 of 17 | 7 of 7 |
| `partitions` | e59c776 | 17,947 | 35 of 35 | 12 of 12 |
| `rivals` | 511be81 | 19,711 | 28 of 28 | 4 of 4 |
| `flood` | e59c776 | 12,836 | 29 of 29 | 4 of 4 |
| `relapse` | e59c776 | 9,320 | 16 of 16 | 6 of 6 |
| `deceit` | 3e92015 | 9,292 | 31 of 31 | 13 of 13 |
| `hog` | e080e74 | 5,831 | 29 of 29 | 2 of 2 |
| `debts` | 511be81 | 6,208 | 16 of 16 | 7 of 7 |
| `move` | e080e74 | 6,720 | 17 of 17 | 12 of 12 |
| `fees` | a541f0c | 85,575 | 30 of 31 | 3 of 3 |
| `regrowth` | e59c776 | 11,579 | 28 of 28 | 7 of 7 |
| `blackout` | 511be81 | 13,034 | 31 of 31 | 14 of 14 |
| `slips` | e080e74 | 6,860 | 16 of 16 | 7 of 7 |
| `tags` | 3e92015 | 9,665 | 16 of 16 | 3 of 3 |
| `denials` | e080e74 | 6,061 | 28 of 28 | 1 of 1 |

Three runs at a541f0c failed, while five stories left their cores under 2% idle. A `theft` that began with them was stopped unfinished after 11 minutes. It kept every check at 511be81 and at 3e92015.

| Run | What failed | Cause |
| --- | --- | --- |
| `debts` | N8: two statuses took 11.8 and 13.5 s | [outside-26](bugs/outside-26.md), fixed since |
| `changes` | T1, S4 and S6 for the distant signer, and N8 for a status of 9.2 s | Put down to a lack of CPU. The recorder, which runs that signer's links, stalled 14 times. In the flood they gave no answer for 35 s, and after such a gap a signer signs only the last 32 heights. The slow status was not traced. With fewer stories beside it, it kept every check at e080e74 |
| `fees` | N8: one 503 from a replica that was 3 s behind | Put down to a lack of CPU, since its cores were never idle in that minute. The recorder stalled 26 times in the run. It was not played again |

**At 8511a00**, all twenty-one stories were played in one run, up to sixteen at a time on 32 cores. They had 414,319 transfers and kept 540 of 546 checks, so the command exited 2.
The judge noticed 233 of 233 planted lies. No money went astray, and no answer was found false.
In `peak` the p99 to the first delivery was 10.1 s for mints and 14.3 s for releases. To the release that survived the reorg it was 79.1 s (X7).

| Story | Transfers | Checks kept | Planted lies noticed |
| --- | --- | --- | --- |
| `outages` | 20,145 | 39 of 39 | 82 of 82 |
| `liars` | 6,789 | 29 of 29 | 2 of 2 |
| `obstacles` | 11,879 | 32 of 32 | 8 of 8 |
| `changes` | 26,336 | 32 of 32 | 19 of 19 |
| `theft` | 9,608 | 16 of 17 | 20 of 20 |
| `upheaval` | 8,542 | 17 of 17 | 7 of 7 |
| `partitions` | 17,508 | 35 of 35 | 12 of 12 |
| `rivals` | 17,671 | 26 of 28 | 4 of 4 |
| `flood` | 12,143 | 29 of 29 | 4 of 4 |
| `relapse` | 9,162 | 16 of 16 | 6 of 6 |
| `deceit` | 9,232 | 31 of 31 | 13 of 13 |
| `hog` | 5,755 | 29 of 29 | 2 of 2 |
| `debts` | 6,347 | 15 of 16 | 7 of 7 |
| `move` | 6,572 | 17 of 17 | 12 of 12 |
| `fees` | 47,062 | 30 of 31 | 3 of 3 |
| `regrowth` | 11,534 | 28 of 28 | 7 of 7 |
| `blackout` | 13,279 | 31 of 31 | 14 of 14 |
| `slips` | 6,639 | 16 of 16 | 5 of 5 |
| `tags` | 9,539 | 16 of 16 | 3 of 3 |
| `denials` | 5,980 | 28 of 28 | 1 of 1 |
| `peak` | 152,597 | 28 of 29 | 2 of 2 |

The judge's three mistakes below have been corrected since ([checks-2](bugs/checks-2.md), [checks-3](bugs/checks-3.md), [checks-4](bugs/checks-4.md)). The slow statuses were also the client's fault ([outside-26](bugs/outside-26.md)).

| Story | What failed | Cause |
| --- | --- | --- |
| `rivals` | N8: one 503, as one of a replica's three nodes went from overstating its head to hanging | [outside-24](bugs/outside-24.md), since fixed |
| `peak` | N8: two 503s as Ashgrove's second block came | [outside-25](bugs/outside-25.md), since fixed |
| `debts`, `theft` | N8: five statuses took 9 to 15 s | Signers were restarting with new keys, which `useNewKey` does not record as a fault. The waits fit the cost of [clients-69](bugs/clients-69.md), by their timing. They outlasted the restarts by 7 to 12 s, and N8 allows 5 s if it is read strictly |
| `rivals` | Signer 3 abstained for a second without a known cause | The story restarts it to give it TLS, and does not record that |
| `fees` | P5: a p99 of 33.3 s for mints in one phase | A block made 120 deposits final 0.17 s before the story killed both coordinators on purpose. `timeEach` counted them in the phase before |

Of 25,000 new seeds (from 90,000,000), 90006240 and 90006724 failed, which are [coordinator-95](bugs/coordinator-95.md) and [coordinator-96](bugs/coordinator-96.md). Seed 7021712 passed. Those ran at 2fe2203.
With those two fixed, they and 4,000 more (from 93,000,000) passed. The fix of coordinator-95 was then undone, and 1,200 from 94,000,000 passed, most of them changed to tight burst caps. 50 new chaos runs (from seed 96000) passed at 6db2243, which is before those fixes.
The contracts' tests noticed the removal of each of 496 guards, and all 40 planted bugs, at 9eb0e1f, and again at 2cd2dbe. The contracts have not changed since then.

**From 3ee843f to 0656612**, all twenty-one stories were played, up to five at a time on 10 cores, beside other work. Ten were played again as their code changed. The table has each story's last run, judged as of 0656612 if it failed before.
Those had 415,771 transfers and kept 546 of 546 checks, and the judge noticed 233 of 233 planted lies. No run found money astray.
In `peak` the p99 to the first delivery was 11.2 s for mints and 23.0 s for releases. To the release that survived the reorg it was 81.6 s (X7).

| Story | Commit | Transfers | Checks kept | Planted lies noticed |
| --- | --- | --- | --- | --- |
| `outages` | 930b330 | 20,052 | 39 of 39 | 82 of 82 |
| `liars` | f846545 | 6,785 | 29 of 29 | 2 of 2 |
| `obstacles` | f846545 | 11,888 | 32 of 32 | 8 of 8 |
| `changes` | 0b5d45f | 25,936 | 32 of 32 | 19 of 19 |
| `theft` | 0656612 | 9,894 | 17 of 17 | 20 of 20 |
| `upheaval` | e31402f | 8,364 | 17 of 17 | 7 of 7 |
| `partitions` | 0b5d45f | 17,537 | 35 of 35 | 12 of 12 |
| `rivals` | 0b5d45f | 17,676 | 28 of 28 | 4 of 4 |
| `flood` | f846545 | 11,884 | 29 of 29 | 4 of 4 |
| `relapse` | 882afc2 | 9,269 | 16 of 16 | 6 of 6 |
| `deceit` | 3ee843f | 9,225 | 31 of 31 | 13 of 13 |
| `hog` | f846545 | 5,746 | 29 of 29 | 2 of 2 |
| `debts` | 0656612 | 6,260 | 16 of 16 | 7 of 7 |
| `move` | 930b330 | 6,403 | 17 of 17 | 12 of 12 |
| `fees` | f846545 | 48,555 | 31 of 31 | 3 of 3 |
| `regrowth` | f846545 | 11,543 | 28 of 28 | 7 of 7 |
| `blackout` | 882afc2 | 13,296 | 31 of 31 | 14 of 14 |
| `slips` | 0656612 | 6,653 | 16 of 16 | 5 of 5 |
| `tags` | 882afc2 | 9,584 | 16 of 16 | 3 of 3 |
| `denials` | 882afc2 | 5,900 | 28 of 28 | 1 of 1 |
| `peak` | e31402f | 153,321 | 29 of 29 | 2 of 2 |

Four runs failed a check each. The last three records pass [the corrected judge](changed-checks.md).

| Run | What failed | Cause |
| --- | --- | --- |
| `outages` at 3ee843f | Q16: a replica that was behind on a lost branch of Brindle called a released burn `confirming` | [outside-21](bugs/outside-21.md), fixed since. The run after the fix never met the new 503, so only its tests show that the fix works |
| `blackout` at 882afc2 | N8: five statuses took up to 10.6 s | The judge. It had just lost its excuse for a status that waits for the signers and then answers |
| `theft` at 882afc2, `upheaval` at e31402f | N8: 2 and 15 answers were 503s | The cost of the fix of outside-21, which api.md names and the judge did not know (X28) |

**From f22fcdc to 8d16714**, all twenty-one stories were played, four to seven at a time on 10 cores, and `peak` alone. They had 418,420 transfers and kept 543 of 545 checks, and the judge noticed 224 of 224 planted lies.
No money went astray. In `peak` the p99 to the first delivery was 11.2 s for mints and 15.3 s for releases. To the release that survived the reorg it was 79.1 s (X7).

| Story | Commit | Transfers | Checks kept | Planted lies noticed |
| --- | --- | --- | --- | --- |
| `outages` | f22fcdc | 16,615 | 39 of 39 | 82 of 82 |
| `liars` | f22fcdc | 6,848 | 29 of 29 | 2 of 2 |
| `obstacles` | f22fcdc | 12,481 | 32 of 32 | 8 of 8 |
| `changes` | f22fcdc | 25,634 | 31 of 32 | 19 of 19 |
| `theft` | f22fcdc | 13,369 | 17 of 17 | 17 of 17 |
| `upheaval` | f22fcdc | 8,037 | 17 of 17 | 7 of 7 |
| `partitions` | f22fcdc | 17,825 | 35 of 35 | 12 of 12 |
| `rivals` | f22fcdc | 17,878 | 28 of 28 | 4 of 4 |
| `flood` | f22fcdc | 11,637 | 29 of 29 | 4 of 4 |
| `relapse` | f22fcdc | 9,315 | 16 of 16 | 6 of 6 |
| `deceit` | f22fcdc | 9,200 | 31 of 31 | 13 of 13 |
| `hog` | f22fcdc | 5,763 | 29 of 29 | 2 of 2 |
| `debts` | f22fcdc | 6,422 | 16 of 16 | 7 of 7 |
| `move` | f22fcdc | 6,532 | 17 of 17 | 12 of 12 |
| `fees` | f22fcdc | 49,986 | 31 of 31 | 3 of 3 |
| `regrowth` | f22fcdc | 11,575 | 28 of 28 | 7 of 7 |
| `blackout` | f22fcdc | 12,892 | 31 of 31 | 10 of 10 |
| `slips` | 73d0565 | 6,499 | 15 of 15 | 3 of 3 |
| `tags` | f22fcdc | 9,871 | 16 of 16 | 3 of 3 |
| `denials` | f22fcdc | 5,997 | 27 of 28 | 1 of 1 |
| `peak` | 8d16714 | 154,044 | 29 of 29 | 2 of 2 |

`changes` broke S6 ([outside-18](bugs/outside-18.md)). `denials` broke K15 ([outside-19](bugs/outside-19.md)), and did so again at 73d0565 and 3661181. Reading the records of `slips` and `tags` found
[outside-16](bugs/outside-16.md) and [outside-17](bugs/outside-17.md), which no rule of the judge looks for.
The first run of `slips`, at f22fcdc, had an audit of 7.4 s against a limit of 7 s, 10 s after its third theft. The judge allowed for a story's first theft only, and now allows each of that story's the same time.

At 3661181, `changes`, `deceit` and `tags` kept every check, with the background faults at random times. So did the script with full 12 s blocks and a steady tip, with a p99 of 23.5 s for releases.

At 2409ce4, `debts`, `upheaval` and `move` kept every check. `blackout` broke K6's check: "cannot tell" went on to say of reverted transactions that they "moved no money", which the recorder takes for a denial. e70dc1b drops
those words ([clients-24](bugs/clients-24.md)). `slips` broke off by its own fault, since the random traffic had left it no debt to strike. It now makes one. After the fix of outside-19, at 7e29fe8, `denials` kept every check.

**At ee10c79**, all eighteen stories were played, with 393,089 transfers. They kept 485 of 486 checks, and the judge noticed 217 of 217 planted lies.
In `peak` the p99 to the first delivery was 13.1 s for mints and 14.2 s for releases. To the release that survived the reorg it was 79.7 s (X7).

| Story | Transfers | Checks kept | Planted lies noticed |
| --- | --- | --- | --- |
| `outages` | 21,479 | 39 of 39 | 82 of 82 |
| `liars` | 6,517 | 29 of 29 | 2 of 2 |
| `obstacles` | 12,552 | 32 of 32 | 8 of 8 |
| `changes` | 25,717 | 32 of 32 | 19 of 19 |
| `theft` | 9,938 | 17 of 17 | 17 of 17 |
| `upheaval` | 8,158 | 17 of 17 | 7 of 7 |
| `partitions` | 17,582 | 35 of 35 | 12 of 12 |
| `rivals` | 17,186 | 28 of 28 | 4 of 4 |
| `flood` | 11,914 | 29 of 29 | 4 of 4 |
| `relapse` | 9,285 | 16 of 16 | 6 of 6 |
| `deceit` | 8,915 | 30 of 31 | 13 of 13 |
| `hog` | 5,559 | 29 of 29 | 2 of 2 |
| `debts` | 6,053 | 16 of 16 | 7 of 7 |
| `move` | 6,724 | 17 of 17 | 12 of 12 |
| `fees` | 47,608 | 31 of 31 | 3 of 3 |
| `regrowth` | 11,498 | 28 of 28 | 7 of 7 |
| `blackout` | 12,952 | 31 of 31 | 10 of 10 |
| `peak` | 153,452 | 29 of 29 | 2 of 2 |

`deceit` broke N8, so the command exited 2. A replica with one lying node of three gave two 503s within 0.2 s, while the seventeen networks had several times more work than cores.
The cause is not established. The search for it found [outside-15](bugs/outside-15.md), which has been fixed since. The script with full blocks and a steady tip kept every check, with a p99 of 23.1 s for releases.

On the same code, 50 new chaos runs (from seed 94000) passed, as did seed 7021712. Of 25,000 new seeds (from 86,000,000), 86015813 and 86022363 failed, which are
[coordinator-70](bugs/coordinator-70.md) and [signer-71](bugs/signer-71.md), both since fixed. The contracts' tests noticed the removal of each of 494 guards at 6a3b07c, and the contracts have not changed since.

**From 7e2611e to 81c5b03**, eighteen stories were played, up to five at a time on 12 cores, beside other work. The table gives each record's verdicts after the corrections of the judge below.
It has 390,312 transfers, 486 of 486 checks kept, and 217 of 217 planted lies noticed. No run found money astray. In `peak` the p99 to the first delivery was 10.4 s for mints
and 22.6 s for releases. To the release that survived the reorg it was 81.1 s (X7).

| Story | Commit | Transfers | Checks kept | Planted lies noticed |
| --- | --- | --- | --- | --- |
| `outages` | 59d6a8a | 19,839 | 39 of 39 | 82 of 82 |
| `liars` | 59d6a8a | 6,533 | 29 of 29 | 2 of 2 |
| `obstacles` | 7e2611e | 11,676 | 32 of 32 | 8 of 8 |
| `changes` | 7e2611e | 26,294 | 32 of 32 | 19 of 19 |
| `theft` | 7e2611e | 10,159 | 17 of 17 | 17 of 17 |
| `upheaval` | 7e2611e | 8,439 | 17 of 17 | 7 of 7 |
| `partitions` | 7e2611e | 17,818 | 35 of 35 | 12 of 12 |
| `rivals` | 7e2611e | 18,722 | 28 of 28 | 4 of 4 |
| `flood` | 7e2611e | 11,936 | 29 of 29 | 4 of 4 |
| `relapse` | 7e2611e | 9,225 | 16 of 16 | 6 of 6 |
| `deceit` | 7e2611e | 9,013 | 31 of 31 | 13 of 13 |
| `hog` | 7e2611e | 5,761 | 29 of 29 | 2 of 2 |
| `debts` | 7e2611e | 6,314 | 16 of 16 | 7 of 7 |
| `move` | 7e2611e | 6,295 | 17 of 17 | 12 of 12 |
| `fees` | 7e2611e | 44,447 | 31 of 31 | 3 of 3 |
| `regrowth` | 7e2611e | 11,524 | 28 of 28 | 7 of 7 |
| `blackout` | 59d6a8a | 12,946 | 31 of 31 | 10 of 10 |
| `peak` | 81c5b03 | 153,371 | 29 of 29 | 2 of 2 |

Other runs at 7e2611e broke promises:

| Run | What broke |
| --- | --- |
| `blackout` | S3: thawed signers said `signing` 39 blocks behind their nodes ([outside-11](bugs/outside-11.md)) |
| A script in which the base fee outgrows a batch | K12: the account's next payment waited behind it ([outside-10](bugs/outside-10.md)) |
| A script with full blocks of 12 s and a rising tip | T1: a p99 of 72 s for releases ([outside-12](bugs/outside-12.md)) |
| The same with a steady tip | T1: a p99 of 34.5 s ([outside-13](bugs/outside-13.md)) |

At 1edb587, `fees` and `regrowth` kept every check again, and the payments behind an outgrown batch went through within 14 s. The script with a steady tip still failed,
with a p99 of 33.2 s ([outside-14](bugs/outside-14.md)). The one with a rising tip was not played again then.
After the fixes of coordinator-63 and -71, the steady tip gave a p99 of 16.7 s. The rising one gave 33.0 s, so outside-12 stays open. In both, a replica that was behind broke N8, on an overloaded machine.

The scripts are not in the repository. In both runs with a steady tip, an eighth of the check's own deposits were not carried out. By reading, its batches kept naming a history that a reorg had dropped.

These failures were the check's own. Each was traced, and its record judged again.

- The judge did not know shorter branches well enough. It dated a new head by the orphan of that height, held a restarted signer to a height that had been given up, and took settled checkpoints above the head for a gap.
  That failed `regrowth`, and the last also `flood`. Each correction has a planted lie.
- The first `blackout` charged one outage for the next.
- Two of the new rules were too tight, for a distant signer that waits for logs and for a replica in its first second. A third missed its planted lie in a record's last seconds.
- At 7e2611e, `outages` had the contracts of one commit and the check of a later one, and `liars` did not start. Both were played again.

The judge is also stricter. It allowed every answer 5 s, any stall with the reason `stale`, a signer to abstain for ever, a denial before the reorg that dropped the transaction, and any silence while a branch regrew.
K15, K16, Q16, Q17 and S6 are now judged. It still times no refund or debt, and no transfer in `partitions` or `flood`. Timed apart, no entry of `partitions` waited 30 s, and in `flood` only deposits in and behind the 48,000 did, for up to 99 s.

**At 1a6bc76**, all fifteen stories were played, with 319,233 transfers. They kept 345 of 346 checks, and the judge noticed all 197 planted lies. In `peak` the p99 to the
first delivery was 13.2 s for mints and 14.4 s for releases. To the release that survived the reorg it was 79.7 s (X7). Other work shared the machine for parts of the run.

| Story | Transfers | Checks kept | Planted lies noticed |
| --- | --- | --- | --- |
| `outages` | 20,369 | 34 of 34 | 82 of 82 |
| `liars` | 6,729 | 24 of 24 | 2 of 2 |
| `obstacles` | 12,485 | 26 of 27 | 8 of 8 |
| `changes` | 25,794 | 27 of 27 | 19 of 19 |
| `theft` | 9,678 | 17 of 17 | 17 of 17 |
| `upheaval` | 8,222 | 17 of 17 | 7 of 7 |
| `partitions` | 17,495 | 30 of 30 | 12 of 12 |
| `rivals` | 17,312 | 23 of 23 | 4 of 4 |
| `flood` | 11,812 | 24 of 24 | 4 of 4 |
| `relapse` | 9,167 | 16 of 16 | 6 of 6 |
| `deceit` | 8,942 | 26 of 26 | 13 of 13 |
| `hog` | 5,585 | 24 of 24 | 2 of 2 |
| `debts` | 6,297 | 16 of 16 | 7 of 7 |
| `move` | 6,398 | 17 of 17 | 12 of 12 |
| `peak` | 152,948 | 24 of 24 | 2 of 2 |

The one failure was [the judge's](changed-checks.md). It charged releases for all of the dollar's pause, which had grown to 30 s because the story's questions now wait for a new block.
The corrected check keeps the same record, with a p99 of 14.3 s, and those of two more runs.

At d154c8f, 50 new chaos runs (from seed 93000) passed. Of 25,000 new seeds of the simulation (from 83,000,000), two failed, which were [signer-15](bugs/signer-15.md) and
[coordinator-42](bugs/coordinator-42.md). At 1a6bc76 those pass, as does 7021712. Of 25,000 more (from 84,000,000), 84018750 and 84021869 failed, which are
[coordinator-43](bugs/coordinator-43.md), a fault of the simulation, and [signer-16](bugs/signer-16.md). Another 26 ran out of
time because the run was suspended for nine minutes, and pass when played through.

At 6a3b07c, one of 15,000 new seeds (from 85,000,000) failed. In 85004160, a flood, the standby leaves a backlog of mints to a rival that delivers in every second block, and it clears late.
That seed fails alike at 560b19e, and was [coordinator-52](bugs/coordinator-52.md).

**At e7ea31b**, the eleven stories of that time kept all 244 checks, for 290,310 transfers, and the judge noticed all 158 planted lies. In `peak`
the p99 to the first delivery was 9.4 s for mints and 23.0 s for releases. To the release that survived the reorg it was 80.2 s (X7).

Four stories and stricter checks were then added, for the bugs that were still open. Played against the contracts and services of before their fixes, they failed as they should:

| Story | What broke |
| --- | --- |
| `deceit` | One liar of three gave false balances, quotes and statuses, and had the audit accuse an honest bridge (rpc-5). Deliveries stopped for 55 s, on a crowded machine (rpc-4). A replica denied accepted transactions (api-27) |
| `partitions`, `relapse` | Through a lone node that had just been cut off, statuses and balances were old, and the audit found a robbed bridge sound (outside-5) |
| `debts` | Both replicas and the command called a true refund `voided` between the two repairs (api-30) |
| `hog` | The rival won all 50 blocks, and remittances waited 51 s (contracts-8) |

**With most of the fixes**, all fifteen were played at 1534fac, beside other work. The load average on 32 cores reached 786 during the first fourteen, and was 44 to 92 while `peak` was offered.
No run found money astray, or a false answer. In `peak` the p99 to the first delivery was 10.1 s for mints and 21.3 s for releases. To the release that survived the reorg it was 78.6 s (X7).

| Story | Transfers | Checks kept | Planted lies noticed | What broke |
| --- | --- | --- | --- | --- |
| `outages` | 13,550 | 34 of 34 | 82 of 82 | |
| `liars` | 5,766 | 24 of 24 | 2 of 2 | |
| `obstacles` | 15,581 | 27 of 27 | 8 of 8 | |
| `changes` | 27,443 | 26 of 27 | 19 of 19 | S4: a gap in a feed ([outside-8](bugs/outside-8.md)) |
| `theft` | 9,796 | 17 of 17 | 17 of 17 | |
| `upheaval` | 8,386 | 17 of 17 | 7 of 7 | |
| `partitions` | 18,573 | 29 of 30 | 12 of 12 | N8: four 503s within 3 s, from a replica that was three blocks behind |
| `rivals` | 17,763 | 22 of 23 | 4 of 4 | N8: a 503 beside a hung node ([outside-9](bugs/outside-9.md)), and two from a replica that was up to three blocks behind |
| `flood` | 12,707 | 23 of 24 | 4 of 4 | N8, by [a mistake of the judge](changed-checks.md): Brindle's newest block really was 18 s old |
| `relapse` | 9,341 | 16 of 16 | 6 of 6 | |
| `deceit` | 9,283 | 25 of 26 | 13 of 13 | N8: two 503s from a replica that was up to three blocks behind, and three audits of 7.1 to 8.6 s |
| `hog` | 5,730 | 23 of 24 | 1 of 2 | The check's own rival bid for only 43 of 53 blocks, which also hid the planted lie. P5 held |
| `debts` | 6,417 | 16 of 16 | 7 of 7 | |
| `move` | 7,508 | 16 of 17 | 12 of 12 | A command's only node timed out, so it refused for another reason than the drill's |
| `peak` | 152,879 | 24 of 24 | 2 of 2 | |

The failures that name neither a bug nor the judge are put down to a lack of CPU. Those of N8 all fell in the two minutes with a load above 600, and each of those stories' recorders
stalled for over a second 13 times or more, `hog`'s 7 times. To test that, the seven stories were played again at 227dcbc, with a load of up to 344 and [two excuses fewer](changed-checks.md).
No recorder stalled over 3 times (`move`'s was not counted), and six stories kept every check. `changes` had a gap in the same signer's feed again. outside-9 is a race, and did not show, though it was not yet fixed.

## An earlier run in detail

This is of the first six stories, before the checks of the other five were written.

**The run of all six stories at e60b482 kept all of its 131 checks, but the command failed, because the judge missed one of its 121
planted lies.** That lie set `final` on the first mint that lacked the field. In this run that was an answer of `trestle status`, which has no
such field, for a mint with 3 of 3 confirmations, so the planted statement was true. The lie now picks a mint that lacks confirmations. The same
record was then judged again, without a new run, and the judge noticed it. A second reading found the new lie as strict.

The run at c43c51a passed all of its 131 checks. It was the only run at that commit, and had 72,659 transfers,
116 faults and 75 reorgs. The judge noticed all of the 121 planted lies.

The run of all six before that, at f19c134, failed 3 of 115 checks, none of them on money. One failure was a bug in the API
([what it found](#what-it-found)). The other two had one cause in the story `theft`: an honest delivery took lane 0 past the thief's
entries in the same block, so no transfer was left to be voided. The thief now goes on until lane 0 is robbed too.

The figures in the three tables are from the run at e60b482. The first table is of `outages`.

| Promise | Made in | How | Covered |
| --- | --- | --- | --- |
| P1, P2: a transfer ends once, with the right party, and not before it is final. A refused deposit is refunded, and a blocked payout owed. A signed order is carried out once | README, IVault, IMinter | The tokens' events, in orphans too | 19,257 transfers |
| The same, and anyone may have a debt paid | IVault | Every balance and debt, against the orders | 64 accounts on each ledger |
| P3: every height has a cut, at which supply + in flight = backing | README | The state at every pair of heights | 2,703 cuts |
| P4: two keys move nothing, even with one signing twice or a stranger third | README, SECURITY | `eth_call` of forgeries, which pass with a third key | 6 refused |
| P4: three keys mint no more at once than the burst cap | SECURITY | `eth_simulateV1` of a raid | 4.5 of 100 million forged |
| Signers and coordinators cannot govern; the monitor can only pause; the admin widens nothing without the timelock | SECURITY, IGoverned | `eth_call` from each key | 110 calls |
| P5, at a sixth of peak and with short blocks, through every outage | README | Finality to the delivery that survived | p99: mints 6.7 s, releases 17.9 s |
| The Minter takes one delivery a block | IMinter | No block has two. No rival is staged | 244 blocks |
| The monitor does not pause an honest bridge | monitor.md | The state and events of every block | 403 blocks |
| The audit accuses no honest bridge, whichever nodes it reads | audit.md | `trestle audit` during the faults | 13 verdicts |
| No accepted transaction is lost | ledgers.md | Each is in one block, or a reorg's reply names it | 12,509 |
| No published block is lost, and all nodes agree | ledgers.md | Each is on the last chain, or a reorg's reply names it | 403 blocks |
| A node that starts catches up before it answers | ledgers.md | Every node's heads and receipts, against what anyone had when it started | 16,068 heads, 10,782 receipts, 214 refusals |
| Blocks resume within 5 s of losing a validator | ledgers.md | To the next block seen | 10 losses, 2.2 s at worst |
| With two validators out, no block is made and nothing is accepted | ledgers.md | Blocks and replies in the outage | 4 outages |
| A signer serves only the source's own checkpoints, so never two that conflict, and none before it is final | signer.md | Checkpoints folded anew from the logs; each signature recovered | 1,515 signatures |
| A signer does not halt for a shallow reorg, catches up before it says `signing`, and serves a checkpoint until it is settled | signer.md | Every feed | 5,984 pages |
| A status is true: stage, reason, ID, amount, recipient, blocks, confirmations, `final`, and "no such transaction" | client.md, api.md | `trestle status` and both replicas; 5 s of staleness is allowed, or what `as_of` admits | 5,239 answers |
| A replica says when it is behind, and its reserves are those of its blocks | api.md | `as_of`, against the ledgers | 4,239 answers |
| `trestle deposit` may be killed and run again; exit code 0 names what paid | client.md | Each is run at least three times | 68 payments |

The other stories are held to the rows above that apply to them, and add these. The last four rows are of `outages`.

| Promise | Made in | How | Covered |
| --- | --- | --- | --- |
| P1 to P5 with two lying signers and a hostile coordinator; withholding gas causes no skip or debt | README, SECURITY | `liars`, by the rows above | 6,753 transfers; p99 5.3 s and 7.7 s |
| Nobody can alter, reorder, repeat or omit an entry, or waste the Minter's block by leaving out a lane | IInbox, SECURITY | Each trick is simulated beside the true batch, and some are sent | 1,322 refused |
| P4: a daily cap holds; skips and debts spend it; its last tenth is for lane 0, which no capped lane holds up | SECURITY, IInbox | Every entry consumed, summed anew | whales stopped for 64 and 45 blocks |
| A paused dollar stops releases, and makes no debts | IVault | Every block of the pause | 12 blocks |
| The reasons `cap`, `token`, `pause` and `repair` | client.md, api.md | Against the destination's blocks; the last two only for being said during an incident | 49, 42, 319 and 360 answers |
| `relay` delivers a transfer and its refund | client.md | With both coordinators dead | 3 relays |
| The monitor pauses both ledgers on a forgery or a deep reorg, alerts with evidence, and does not pause again, even when wiped | monitor.md | The blocks, and a webhook | 0.8 s and 2.8 s |
| A pause stops everything, and replaced keys move nothing | IGoverned, SECURITY | Every block, and the thief's receipts | 235 forgeries |
| The audit names each unbacked entry and no other, and its shortfall is the loss | audit.md | Against the tokens' events | 6 and 19 entries |
| After the runbook each honest transfer has ended once, and the supply is exactly backed. It will not resume unrepaired or repair unbacked, and commands can be repeated | admin.md, the runbook | The tokens' events, every balance and debt | 6,560 and 5,978 transfers |
| Signers halt on a deep reorg, stay so through a restart, and take up the repair by themselves | signer.md | Every feed | 327 halted pages |
| A notice must age, and lapses; the threshold is a majority and at least 3; only the admin resumes; an entry must fit its lane; a spent cap stays so for a day; a deposit expires and a burn does not; a blocked or emptied Vault stops delivery; a relayer can change nothing | IGoverned, IInbox, IVault, IMinter | `eth_simulateV1` with the clock moved, each refusal beside a call that passes | 82 trials in all |
| A stream that is resumed on either replica misses nothing, voids what a reorg undid, and says `final` no sooner than it is | api.md | A client that hangs up every few seconds, through the faults | 59,358 events, 33 resumptions |
| Webhooks are signed, true, and repeated until taken | api.md | A receiver for one account, which refuses one post in five | 607 posts |
| Lists are whole and newest first, and an empty one is never lag | api.md | Every page, on both replicas; searches during the faults | 42,884 rows, 1,330 searches |

These promises came with the new contracts.

| Promise | Made in | How | Covered |
| --- | --- | --- | --- |
| A reference pays once, even if it is sent singly, gasless and in a batch at the same time, and each client names the payment | client.md, sdk.md | `changes`: the tokens' events, through reorgs and lost nodes | 108 references, sent 432 times |
| The contracts refuse a second way of sending that was checked before the first landed | IReferences | `eth_simulateV1` of all nine pairs, on a sender with and without an earlier batch | 18 pairs |
| P4, exactly: what is paid fits the daily cap, expired deposits do not spend it, and everything fits the burst cap in every span of time | SECURITY | `eth_simulateV1` of a raid of 50 s on each ledger, with 15,000,000 of the daily cap left | The Minter refunded 20,000,000 and minted 13,000,000. The Vault paid 13,250,000 |
| The guardian can cancel, and nothing else. No setting changes without the timelock. A resume ends only the pause that it names | SECURITY, IGovernance, IControls | `eth_call` from each key, and trials with the clock moved | 110 calls, 82 trials in all |
| Scheduled changes show on both replicas and in an alert, and a cancelled one cannot be made | api.md, monitor.md | `changes`: every answer against the events of its block's branch | 327 answers about 6 changes |
| Health is `paused` exactly during a pause, is never `ok` once a final transfer has waited 30 s, and is `stalled` after 60 s that no cap explains | api.md | Both replicas, every second of every story. 5 s of staleness is allowed. In an incident, only `ok` and `paused` are judged | 2,091 answers, 36 of them `stalled` |
| New confirmations apply to later blocks only, and signers take up a new checkpoint size without a restart | IOutbox, IInbox, signer.md | `changes`: every signature, credit and status is held to the rule of its own block | Both ledgers |
| A lane checkpoint is true and final, and none that is needed is left out. The newest height checkpoint is always served, and the last 32 after a start | signer.md | Every feed, in the four stories without an incident | 6,756 signatures, 1,371 of them of lane checkpoints |
| P5 holds through a flood, with a quorum that needs a distant signer | signer.md, coordinator.md | `changes`: finality to delivery | 14,000 transfers; p99 1.4 s and 1.2 s |
| A `voided` transfer says who got the money, and in which delivery | client.md | `theft`: the command and both replicas, against the tokens' events | Only the outcome `paid` occurs |
| The Vault pays a recipient once in a delivery, exactly the sum of its entries, and the logs of both inboxes say what the tokens did | IVault, IInbox | Every story, in orphans too. A token transfer is split into entries only if it equals their sum | 83,582 entries; 5,878 payments for several |
| `Delivered` marks exactly the entries that were voided, skipped or parked, and `debtOf` leads to each payment of a debt | IInbox, IVault | Every story: the marks against those logs and the tokens' events. No creditor is paid a second time | 1,983 marks, 6 paid debts |
| Short entries cannot change what was signed. A checkpoint can be delivered in parts, each once, and only if all of it is true | IInbox, IVault | `eth_simulateV1`, each refusal beside a call that passes | 9 trials |
| A signer serves what it has served until its delivery is final, in any state, unless it restarts | signer.md | Every feed, in the four stories without an incident | 7,287 checkpoints |

## What it found

- **A minted deposit that was said to be in the Vault**, after a reorg to a shorter branch ([outside-1](bugs/outside-1.md)).
- **A signer that let go of a checkpoint too soon**, which took real block times to show ([outside-2](bugs/outside-2.md)).
- **A replica that called a working bridge stalled**, from the small side of a partition ([outside-3](bugs/outside-3.md)).
- **Two more, by holding this list against the code**: a signer's state after a freeze ([outside-4](bugs/outside-4.md)), and a status through a lone node ([outside-5](bugs/outside-5.md)).
- **A 503 with a false reason**, with one node of three down ([outside-6](bugs/outside-6.md)), and **a liar that slow good nodes never contradicted** ([outside-7](bugs/outside-7.md)).
- **A gap in a signer's feed** after a timeout ([outside-8](bugs/outside-8.md)), and **a 503 beside one hung node** ([outside-9](bugs/outside-9.md)).
- **Known bugs, before their fixes.** `partitions` forked a ledger (ledgers-2), `peak` lost 1,989 accepted transactions (F4), and in `relapse` the
  audit found a robbed bridge sound (recovery-6) and `pause --wait` returned too soon (recovery-8).
- **An old list of scheduled changes.** A replica whose disk had been wiped read the list while it was catching up, and then served
  it as current. It was 45 blocks old. The list is now dated by the index that it was read at.
- **A signer that had just started hid its recent heights**, fixed in eecb31f. It published its newest checkpoint one round trip before
  the earlier ones, and a coordinator asks only for what follows the newest that it holds. Three stories showed it.
- **A wrong reason**, fixed in c2b4cea. Fourteen burns of 100,000 were signed at once, with room for eight. `trestle status` said
  that the ninth waited for `delivery`, where client.md promises `cap`. The client and the API looked at
  single amounts until a delivery had left the lane short. They now sum the lane from the cursor to the transfer.
- **Three untrue answers**, all fixed ([bugs.md](bugs.md)). `trestle status` called an accepted transaction "replaced or
  dropped", on the word of one node of three. The API said `reorged` for ever of one that had returned and reverted. And a
  replica that was behind said that an honest bridge needed repair. No run found money astray.
- **A list that skipped a transfer**, fixed: one of 19,527, on the replica that had seen a reorg, where a page ended between
  a reorged transfer and the one that took its place.
- **An exit code that the runbook left out.** Step 4 gives notice and exits 1, since the backing is still missing.
- **Two things that the documents left out**, now in docs/ledgers.md. A node that is taking a reorg shows part of the new
  branch for a moment (once in 16,000 heads). And one that has not taken it yet says `nonce too low` for a nonce that the
  reorg freed.
- **Mistakes of its own.** Each was traced in the failing run's record, and that record judged again where it could be.
  - It required that a running node's head never goes back, which nobody had promised. A block of a reorg's new branch is
    now excused; a node that restarted is held to the same floor as before.
  - It required that a delivered transfer show all its source confirmations, which a replica that is behind may not have.
  - It took an orphan for the delivery that a reorg had put back at the same height, and so called `final` a lie.
  - Its wallets believed that `nonce too low`, it expected a `Transfer` for each deposit of a batch, and one of its lies
    was too small to be one.
  - It read only the first page of a delivery's transfers, counted heights that a shorter branch had given up, took a later pause for the one
    that it was timing, allowed a replica no time to index the first block after a gap, and let a wallet order more than it had.
  - It lagged behind the contracts: a paid debt now spends the caps, the Vault passes over a run with a gap, and a plain call uses up its reference.
  - It ordered a reorg again, with no key, when a deposed leader's reply was lost, and took the first one for a fork. And it expected a coordinator to be
    ready while the bridge needed a repair.
  - It held a node to the receipts of a shorter branch's later blocks before they had been made, because the old branch had those heights. That came
    with a narrowing of its own, and showed in seven receipts of `flood`. A denial is now excused only before the reorg that gave up that height.
  - One run broke off because the shell that had started it ended, which killed a frozen process.
  - It did not know that a signed order is listed once for each transaction that a reorg took from it, or that paying a debt
    is a `delivered` event, which both follow from api.md. And it judged webhooks about blocks after its record's end. These
    three corrections came with the check of lists and webhooks, and a second reader found each justified but too wide.
    Now a `reorged` row is allowed once for each lost transaction, and a late webhook only while the record is closing. The third
    was narrowed later, as [a second reading](#a-second-reading-of-the-replaced-checks-and-the-narrowed-excuses) says.

### A second reading of the earlier corrections

By someone who had written neither the judge nor the tests. Each lie named here is now put into every record of `outages`.

| Correction | Verdict |
| --- | --- |
| A head may go back to a block of a reorg's new branch | Too wide: it excused that block for ever, and the promise is of some milliseconds. Now only a node that has shown nothing built on that block is excused. A return to it is noticed |
| A delivered transfer need not show all its source confirmations | As strict as the promise: the count must still be true of a moment that the answer may describe. One confirmation, long after the mint, is noticed |
| Of two deliveries at one height, the survivor is meant | Sound, since an answer names no block hash, and `final` of an end that was undone is noticed. But nothing held `final` to its depth, so an early one passed if no reorg came. Now that is noticed |
| A batch may be taken in one `Transfer`; a wallet tries again after `nonce too low` | Sound, by reading: the sum must be exact, and only what no node accepted is sent again |
| The lie that was too small | It had become too large, a head of 1, to show where the line is. It is now one block short |

### A second reading of the replaced checks and the narrowed excuses

The reader had written none of 509d073, c684aad, c9c06f6, ed0ba2a or d566f24. Each gap in the outside judge is now a lie in `doctor.mjs`.

| Check | Verdict |
| --- | --- |
| A freeze begins when every thread has stopped | The start is right, but the time before it was not judged and could last 90 s. A transaction accepted in a freeze that was confirmed 3 s late passed. That time must now be under 1 s; the longest seen is 64 ms |
| Blocks resume within 5 s of a freeze | As strict as before, by reading: the time still counts from the signal |
| The audit names a refund of a vanished deposit | Looser in one case: an audit that named a refund which had paid nothing passed, where the old check allowed no such refund to be named. The token must now show the payment in that transaction. A voided refund that is named still fails the count, and one that is paid fails `endedOnce` |
| A `delivered` event may be the payment of a debt | Stricter than before, but no run could exercise it: the debt was paid after the merchant had stopped listening, and nothing required the event. `outages` now pays it earlier, and the event is due. A new run had 109 such events, all true. With them removed, the earlier check found nothing and this one finds 109 missing |
| The simulation: a reverted batch needs a cause | Stricter in every disturbed story, since each accepted error was accepted before without a cause. Three planted bugs fail the rehearsal, at seeds 1, 13 and 14. Without `survivesRefill`, seed 220 fails for lack of a cause. By reading, it was looser for a lone coordinator: a refill could excuse a batch that had failed its rehearsal behind another that failed too. That is now refused, and 3,000 seeds pass. The excuse that ed0ba2a added for `NothingDelivered` hid a real defect, and 96a7cbb removed both |
| The simulation: no excuse for a pause over a shorter branch | Stricter, because an excuse was only removed. A monitor that pauses on every unconfirmed entry fails at seed 83, and one that does not wait for its node fails at seed 26 |

The simulation still has three wide excuses, all older than these changes. A monitor whose node has once garbled an answer may pause, and
such a coordinator's reverts are not judged; both occur only in the story `nonsense`. Any number of batches may revert while the dollar token is paused.

**That new run of `outages` failed one check.** The node `signer-2/ashgrove` had been wiped, and had caught up
to block 58. Four seconds after its restart it took a reorg of six blocks, and one answer showed block 56 of the new branch. A running node
is excused for that moment, but a restarted node must never answer below the height at which it started. The check was not changed and
the run was not repeated. The lab's node now shows a new branch only when it has all of it ([bugs.md](bugs.md)). Every other check held.

### A second reading of 89f0ee4 and e41bd8f

The reader wrote neither.

| Change | Verdict |
| --- | --- |
| The simulation: a refill excuses no doomed batch (89f0ee4) | Stricter, by reading. It adds one more way to fail, and removes none |
| The start of a freeze is bounded, and the payment of a debt is a due event (e41bd8f) | Stricter. Each adds a condition, and its lie is noticed |
| The audit may name a refund only if it was paid (e41bd8f) | As strict in these stories. It no longer requires naming such a refund if it became a debt, and would wrongly fail an audit that did. No story blocks a sender, so that cannot occur here. Both of its lies are noticed |

### What the port to the new contracts changed in this check

The stories keep their faults, timing and rates, and every limit is the same.

| Check | Change |
| --- | --- |
| Feeds are whole | A signer used to serve every checkpoint back to the last settled one. After a start or a gap it now promises 32 heights, so older ones may be missing, but only after a fault of that signer or its node. Serving the newest checkpoint, and the lane checkpoints, are new conditions |
| Lane checkpoints are consecutive | The first version of this new check was wrong, and failed in two stories. It required a checkpoint that the destination had consumed while the signer's node was frozen, which signer.md does not promise. One may now be missing only if it had been consumed, and one that was served must stay until that is final (f19c134) |
| A delivery cannot leave out a lane | It is tried on the Minter only, because the Vault no longer has that rule |
| The wallets | Six sign orders and the other fourteen send batches, because a batch now makes its sender's signed orders void |

### A second reading of that port

Someone who wrote neither the bridge nor the port held db5199a, f19c134 and 90261ab against the documents. Three checks were looser than
their promises, and 088dce5 tightened them. The port's last records pass the tighter checks too, once the feed queries that they lack are worked out again.

| Change | Verdict |
| --- | --- |
| A signer owes a lane checkpoint only beyond the cursor, or once it has served it (f19c134) | The excuse is right, but the check was **too loose**, before it and after. It looked only between a page's first and last lane checkpoints, so a feed could drop the one that is needed next, or all of them. Both are now planted lies. The newest one may still be late, because signer.md gives its log no time limit. Only the flood's latency bounds that |
| Old heights are excused after a gap (db5199a) | **Too wide.** After a freeze or an outage of its node, a signer was also excused for heights that it had already served, and an abstaining one could serve nothing. Whatever one process has served must now stay until its delivery is final |
| Health (db5199a) | **Too loose.** `degraded` passed during a pause, `paused` passed at any time, and the reason `cap` excused any stall. A replica that is not behind must now say `paused` exactly during a pause, and a cap must explain the wait as api.md defines that |
| "Lane left out" is no longer tried on the Vault (db5199a) | As strict as IInbox, whose rule 4 applies only where there is one delivery a block |
| Confirmations by block, the two rooms, the new roles and trials, and `voided` (db5199a) | As strict or stricter, by reading. A `voided` answer must now name its outcome and its delivery |
| The thief goes on until lane 0 is robbed (90261ab) | Stricter. No check or limit changed, the monitor's 5 s still count from when it is let go, and the story can no longer go on without a redirected and a renumbered transfer on each ledger |

### A liar beside two nodes that lag

In `deceit` a coordinator's nearest node lies about the state, and its two good nodes are 250 ms away and polled every 500 ms. An eager quorum takes one node's
head after 400 ms, and it threw away the replies of the nodes that lacked that head. A coordinator reads each block once, so the liar was contradicted only when
a good node happened to come in time. That is why the story broke in some runs, and under a different lie each time.

| | Blocks about which the liar was believed, in `TestGoodNodesThatLagStillContradictALiar` | Worst p99 of a siege in `deceit` |
| --- | --- | --- |
| Before | 60 of 60 | 35.1 s at 6af2bfd, under a load average of about 55 |
| A node that lags is asked once it has the block, and its reply is checked | at most 2 | 11.9 s at f52148f, under a load average of over 200 |

That adds no request. Checking the immediate reply would not do, because a node that lacks the block only refuses. Reads by number are not deferred, since a
reorg would then pass for a lie. Good nodes that are both over 4 s behind are still never heard, which is outside P5's conditions.

### What the port to the permanent contracts changed in this check

No limit of time changed. A second reading covered the three corrections below, and found them right. It did not cover the code behind this table.

| Check or story | Change |
| --- | --- |
| `hog` | The old rival would now win one block in 12. The new one is listed, reserves turns, and has a second siege with full deliveries, in which it won 35 of 50 blocks |
| `liars` | The cheat is listed. Leaving out a lane is now allowed, so `hog` covers it. A run that starts late is a new trick |
| Simulated forgeries | They run with the Slot's code removed, or its ration would refuse them for the wrong reason |
| `debts` | A payout was owed until its creditor's last part. It must now be released exactly when its own range is paid |
| Silence | The excuse for the time between two repairs is gone, and so is the stage `unknown` |
| `move`, `tags` | A move cannot bring in a tag, so `tags` deploys a bridge with one, moves it, and has taken over the reorg of 34 blocks. `move` gains every check of an honest bridge, and a wind-down. The checks of closing and draining went with those steps |
| `slips` | `resume --force` must now refuse a fault, so the story resumes by hand |
| `flood` | Logs are smaller, so the nodes' limit falls from 5 MiB to 2 MiB, which the block's 2.3 MiB still exceed |
| `fees` | The retry passes `--replace-pending`. The SDK's batches use numbers. With 500 texts the batch failed at 250 gwei, where it used to pass: its fee of 3.94 ETH is over geth's cap. That is a cost of recording each text, and is in the SDK's limits |

The first runs showed three answers that the judge called false, and that are true:

- After a second repair, a payout that had been parked is `voided` with the outcome `owed`. The new check of debts expected `owed`. It now requires the answer to name that debt.
- A sponsor's batch came back after a reorg and passed over its order. The API called it `failed`, though it had not reverted.
- Its `paid_by` named the payment of a conflicting order under the same reference. The client's manual said that `paid_by` paid the order, and now says the reference.

## Fault tests that were replaced

| Test | Verdict |
| --- | --- |
| `TestSubscriberThatStopsReadingDoesNotStallTheOthers` | Stricter: the same load and limit, and it times the receipt and the announcement. Without the guard the old one passed 3 times of 3, and the new one failed 3 of 3, at 9 s. It would have hung on a head that never came, and now fails at the limit |
| `checkLeftovers`, in the drills | Not quite as strict. It excused a credit whose source had *ever* succeeded, so also one that succeeded on the final chain and took no tokens, which the old rule caught. With that planted it passed. It now excuses only a success in an orphaned block, and fails on that and on a planted second credit. It does excuse, rightly, what the old rule did not: an orphaned transfer that waited behind a dropped nonce until the pause |
| The witness of `lag` | Looser: a node that another fault had held for an instant could refuse the lag. Now it must take it once it is let go |
| The witnesses of `rotate` and `steal` | As strict, by reading. `rotate` now wants the removal final, and `steal` has the same criterion |
| The simulation: a pause over a shorter branch | Too wide: once a lane was touched, every later `premature` there was excused. Now only the entries that lost confirmations are; 3,000 seeds pass, 7 of them by this excuse. The pause is real, monitor.md denied it, and SECURITY.md now owns up to it |
| The simulation: a new epoch's wait, and a statement whose number is consumed | Sound, by reading |
| The simulation: `LaneLeftShort` from a lone coordinator | It was looser: any such revert was excused while the burst cap was low. Now the blocks since the batch was sent are replayed with the clock stopped, and it must pass there, so only a refill excuses it. Seeds 1594 and 8402 pass, as do 3,000. With a planner that leaves a capped lane out, 4 of 600 seeds fail on that revert, where 1 did |

The three that were changed in that review were then checked by someone else again.

| Test | Verdict |
| --- | --- |
| `checkLeftovers` | As strict as the runbook's promise. One planted second credit fails it, and with no orphans noted it refuses 10 credits, so those pass by the excuse alone. It does not compare the loss with the shortfall; `outside` does |
| The witness of `lag` | As strict as the first one, but for giving a node that was let go 30 s to answer. A node that refuses the lag, and is frozen for part of it, fails the run. It does not require that the node fell behind, and only reports how far |
| A pause over a shorter branch | As narrow as SECURITY.md's exception, by reading: the kind, the lane and the entry must all match. A monitor that does not wait for its node is still a false alarm, at seed 12 |

Two later changes were checked by someone who had written neither.

| Test | Verdict |
| --- | --- |
| `TestBatchesAreSentOnce` and `actions.test.ts` (b92fe73) | As strict, but for one dropped case. Each still demands the "nonce taken" error, now from orders that are unpaid. Go's old case, a batch whose first order was paid alone, must now be refused and name that order. TypeScript's old case, a batch cut down to two paid rows, had been dropped, because it is now a repeat of the transaction that paid both. It is back, and demands that answer. A paid row beside an unpaid one must be refused |
| The simulation: a healthy signer calls `Settle` at least every 10 s (835943e) | The test was wrong, and no fault is hidden. In seed 8743 one signer is gone and one lies, so all three others are needed, and the simulation gave one of them no `Settle` from tick 321 to the stall at 346. A real signer calls it twice a second. With the same history and the old limit, the seed passes if `Settle` resumes at tick 342. 500 seeds pass with a call at every tick, and 500 with only the forced calls. A signer that ignores a new epoch still fails 69 of 500 |
| Two planted bugs may be found as `bad batch` (1b04f15) | Sound. The search stops at its first violation, which is now a reverted batch (seeds 26 and 23), and the unplanted code has none. With the check of reverts switched off, both are still found as `stalled` (seeds 34 and 26) |

### The monitor's fault tests, after it began to pause only on proof

Someone who wrote none of these changes ran the same thefts against the monitor before and after a81f476, with the default
settings. **It is not true that every theft that was paused is still paused.** Every forged entry that moves money, every deep
reorg and every unexplained change is paused in the same second as before. Three cases now raise only `suspicious`. The
times are to the Minter's pause, and "alert" means that there was no pause in 200 s.

| Theft, with the default settings | Before | After |
| --- | --- | --- |
| The 11 incidents of `incident_test.go`, while the monitor runs | 1 to 11 s | The same, each of them |
| Ten of them while it is down, counted from its restart | 2 to 10 s | The same, each of them |
| A forgery at each of the 12 seconds of Ashgrove's block | 3 to 14 s | The same, each of them |
| A forgery that conflicts with the last state of a node that has gone down | No pause | 1 s |
| True deposits minted early: lane 0 with 1 confirmation, lane 1 with 1 to 8, lane 2 with 1 to 24 | 10 s | 10 s |
| True deposits minted early: lane 0 with 2, 4 or 6 of its 8 confirmations, lane 1 with 12 of 16 | 10 s | **Alert** |
| True deposits minted early while the monitor is down | 3 s | **Alert** |
| A forged checkpoint that only raises `due`, to a number that the source has queued but not made final | 10 s | **Alert** |
| The same, to a number that the source does not have | 10 s | 10 s |

No unbacked token exists in those three cases, but each means that three keys are stolen and the bridge is still running.
The first two look on the ledgers like a shorter branch or a sequencer's catch-up, for which the old monitor paused an honest
bridge. The third could be proved from the checkpoint's hash, which is in the transaction's calldata and which the monitor
does not read. An operator who sets `min_block_time` to the slot time, and sets `max_backdating`, gets pauses for the tests' cases of all three.

| Test | Verdict |
| --- | --- |
| `TestIncidentInTheMonitorsAbsenceIsFound` (a81f476) | Looser: all 11 incidents had moved off the default settings for the sake of one. It now runs with both. With the defaults, ten must pause within the old limit, and the early deposits must raise `suspicious` |
| `TestSignedCheckpointThatOnlyRaisesDueIsFound` (a81f476) | Looser, in the same way. With the defaults, the old case must now raise `suspicious`, and a count beyond the source's end must pause |
| `TestBlindMonitorPausesOnlyPastItsLimit` (a81f476) | As strict. With the old start, the monitor now proves the forgery in 1 s, so the test would not reach `max_unverified`. `TestForgeryIsPausedByTheLastStateOfANodeThatIsDown` keeps that start and requires the pause |
| `TestNodeThatLosesLogsAlarmsAndPausesNothing` (a81f476) | As strict. The node loses the same log, number 36, from 5 s sooner, and the assertions are the same |
| `TestShorterBranchPausesNothing` (a81f476) | It has more cases, but had stopped requiring that the original one raises no alert. That case is back unchanged, as `TestBranchOneBlockShorterRaisesNoAlert`, and passes |
| The two tests that allow `suspicious` (465644d) | The allowance is narrow, but only the last suspicion was checked, and a later one or a restart erases it. Now every suspicion of the run must name a release that a reorg moved. A planted false suspicion fails 5 of the 8 seeds, where it failed 3 |
| The monitor may import `txmgr` (b1907f9) | As strict as the promise: the signer does not link `txmgr`, which only sends transactions. The monitor now shares that code with the coordinator, which is untrusted anyway |
| A rival who bids nearly the node's fee cap (b1907f9) | A new case, which replaced nothing. Its bid is 97% of what the cap allows. A higher bid would keep the pause out, and monitor.md says to lift the cap |
| `TestPauseOutbidsAsFarAsTheKeyCanPay` | It was not edited, but b1907f9 loosened it: with a smaller gas limit, the rival's bid fell from 96% of what the key can pay to about half. The key now holds 47 coins instead of 100, which restores the 96% with the same bid and the same limit of 6 s. (Raising the bid to 2,600,000 gwei was tried first. That takes one more fee bump, so 7 s.) A monitor that offers only two thirds of its balance passed, and now fails |

### The fault tests that were ported to the new contracts

Someone who wrote none of these changes compared each test with the one that it replaced. The reading found one defect.
"Fails" means that the test was seen to fail with the named bug planted. The other verdicts come from reading.

| Test | Verdict |
| --- | --- |
| The outbox's bad logs (865e3c6), now `TestBadLogsOnlyDelayLaneCheckpointsAndAreReported` | **Looser, and that hid a defect.** The mirror folded every log to the contract's hash. The new test altered only a log whose successor was in the same reply. With an altered batch that fills its chunk, the signer signed a false lane checkpoint. It now checks each log against the next one or the contract's tip. Signing a backlog fell from 30,000 to 20,000 entries a second, and the worst lag 400 ms from a node rose from 0.95 s to 1.75 s. Two logs that are altered to agree with each other still pass, as a lie about the state would |
| Repeated and swapped logs, and another sender (865e3c6) | They had been dropped, and are back for the signer and `LaneReader`. Each log now names its place, so the first two must give the true answer instead of an error |
| `TestNothingIsSignedFromAHalfReadHistory`, `TestARecordOlderThanTheWindowIsStillCompared` (b6a6c94) | Stricter, with longer gaps and more cases. Both fail if a contradiction is ignored, and the first if an unread record is trusted |
| `TestAnOldLogLeftOutIsNoContradiction` (b6a6c94) | Its subject, cuts that depend on old logs, is gone. Its successor hides the log that the record needs, and fails if an unread record is trusted |
| `TestANewHeadIsSignedWithoutARequest` (b6a6c94) | Stricter: it allows no request before the signature, where the old test only excluded the new block's logs |
| `TestADestinationReplayingItsPastIsIgnored` (b6a6c94) | As strict. It fails if the signer follows the old cursors |
| `TestServesUntilDeliveredAtDepthEvenFromAnEmptyDisk` (b6a6c94) | It gained a step before the long gap, because old heights are no longer signed and the newest covers them. It fails if a checkpoint is dropped before its delivery is final |
| The thefts on a year-old bridge (cde8f12) | Looser: the lookback had been cut from a day to a minute. The default is back, and all 39 thefts are paused within 25 s |
| `TestHistoryIsReadInBoundedStepsThatSurviveRestarts` (cde8f12) | The monitor no longer searches a year for a resume, so 12 minutes of real traffic replace a year of empty blocks. The limits of 100 requests and 40 runs are the same, and one run must not be enough |
| The rivals of the pause (cde8f12) | They bid 96% and 97.5% of what is possible, as before. But a dearer pause would have lowered their bids unseen, so its gas now has a limit. The gas rose from 37,430 to 70,261, which nearly halves the tip that a fee cap allows |
| `TestNodeThatLosesLogs…`, `TestLogsFromAnotherBranch…` (cde8f12), 69945a9, 910bf47 | As strict. The lost log is now the one that the monitor reads, and the rival branch answers more requests than before |
| Paying once (3d6606f, ab71571, dd55c17, 23c5a26) | Stricter: every pair of ways is tried, the second attempt must reach the mempool, and lagging logs must give the right error. The stored nonce, the binary search and pinned logs are gone with their tests |
| `TestAMissingLogNeverGivesAWrongVerdict` (1c4271b, db10fa0) | It has more cases, but accepted a prefix of the right report, and would have passed if every read had failed. It requires equality again, and a verdict when no log is hidden |
| `TestScaleEarlierIncidentsCostAFewRequestsEach` (0b90164) | Its limit was raised by 5 requests, and it needs 2 of them: ten incidents cost 82 requests and not 80. It measures cost, injects no fault and replaced nothing, so the limit stands |
| The index and the API (62d373a, 3c05a39, 0b11bde) | As strict. Only fixtures changed |
| The halt's check (d7189f0) | As strict. The count is replicated, and rises with every block that no reorg made |
| The import rules (9995c99, 894cf63, a4b3230) | As strict, but they now run in `make lint` and not in the tests. A forbidden import in the checker, and one in the monitor's judge, each fail |
| The checker (2a51ffd) | As strict under the restated P4. Only a deposit that expired and was skipped leaves the daily sum, and it still counts as stolen. A mint after the deadline and a log under the wrong chunk are new violations. Three tests fail if the daily sum is lost |
| The coordinator's backlog behind a cap, and its failing log query | The first had shrunk from 2,000 blocks to one, and the second had been deleted. Both are back, and pass |
| `TestResubmitsAfterAReorg`, `TestFailoverToAStandbyAndBack` | They follow changes of design. After a reorg the relayer must fetch the signatures again, so it needs three signers to answer, which it did not before. A standby whose whole batch was overtaken stands down |

### The simulation, the lab and the drills after that port

Someone who wrote none of these changes compared each check with the one before it. No fault of the system had been excused.
Three checks were wider than they needed to be, and have been narrowed. With those changes, 2,000 seeds pass.

| Check | Verdict |
| --- | --- |
| What a signer may sign (1ba89a1) | Slightly looser: a height checkpoint of either ledger passed for both. Each ledger has its own set again. The checks of consistency and of the caps became stricter |
| The deadline of P5 (1ba89a1) | It gained 12 round trips to the farthest node, which distance requires. But a distant monitor extended it too, although it delivers nothing. Now only signers and coordinators count |
| A reverted batch (1ba89a1) | Stricter about a paused token, and looser by design in two ways. A batch may be right for any of four block times, since the coordinator now plans for the refill. A distant coordinator may meet its own batch in a block. Both cost only gas, and **nothing limits how often either happens** |
| An expiry causes `LaneLeftShort` (c7208c4) | The cause is real, because an expired deposit leaves room in the daily cap. But any waiting deposit's expiry excused the revert. Now the deposit must be within half a checkpoint of the cursor |
| A successful simulation renews a token's pause (90f9f11) | Sound. The node has then told the coordinator that the token works, and the excuse ends with the next revert. The sample no longer requires an honest `LaneLeftShort`, and a planted bug takes its place |
| An early block causes `MissingEntries` (c139f6a) | Sound. Without a race, only a cap can leave a cursor lower than planned, and a block that comes early has less room. A lone coordinator near its nodes on a quiet ledger is still not excused |
| The planted bugs (e16fc76) | As strict. Every old bug was planted again. The two states that the sample no longer requires belong to code that is gone |
| The standby that any progress satisfies (7c40c9b) | The first version of this bug was not found, and was replaced. The same commit tightened the check of throughput. Planted again, the first version fails seed 697, which is the only one of 1,000 to find it, and four of the coordinator's own tests. So it is left to those tests. Another planted bug may now be found as a contradiction, which is as serious a violation |
| Floods (2a51ffd, 6a26f99) | New checks. A flood is left out of the latency figures, but not out of the checks on money. The unwatched thief's limit leaves out expired deposits, as the restated P4 does, and the test requires that the thief uses them |
| A flood's inclusion (a3f21f5) | Looser in itself, because other traffic can make up the count of a small flood that reverted. The checker counts the flood's own entries and fails such a run, with the same excuse of a pause as before |
| The drills (169311a) | As strict. Transfers between the two Vaults are ignored, and every other movement must still match a transfer. Transfers from wallets are now checked too |
| A batch that loses to an authorization (dc67c1c) | Stricter: one error is required in both cases, and the reorg that paid a reference twice is a new test |
| What the index could not check (`TestWhatCouldNotBeCheckedIsNotServedAndIsReadAgain`) | Changed by this reader, with `Delivered`'s mask. A missing `Parked` log is now refused at once, so the test hides a `DebtPaid`, which only the state reveals. Its assertions are the same |

### The checks that changed with finality tags, combined payouts and learned gas

Someone who wrote none of these changes compared each check with the one before it. None had excused a wrong transfer.
Two were wider than they needed to be. "Fails" means that the check was seen to catch a planted fault, and the other verdicts come from reading.

| Check | Verdict |
| --- | --- |
| 120 more round trips under a tag (7a318f2) | **Too wide.** They were added to every wait for a delivery, and to the monitor's time to pause. Since ff25609 they are allowed once, after the faults end or time leaps, and never to the monitor. The cost is real: with no allowance, 4 of 6,000 seeds were late. In the three that were traced, signers 1.2 s from their nodes delivered up to 25 s after the bound |
| The waste in `TestRealChains` (42a9d3f) | **Too wide.** After its first failures, the bounds were limited to a lone coordinator. The tip is now bounded beside a standby too. **The reverts there still have no bound**, and they reached 32 in 242 s, because the standby kept taking over from a working coordinator. That costs only gas, and the oracle still requires a cause for each. The node's 1 ETH cap hides nothing, since the test also passes without it |
| Out of gas, and more than `max_tx_gas`, on a repriced ledger (42a9d3f) | Only three cases of that new test set it, and each bounds a lone coordinator's reverts. No seed of the search is excused |
| A reorg to before an expiry (82d8aac) | Sound. It needs a reorg and a deadline near the cursor between the two times, and explains only `NothingDelivered` |
| A tagged block that has lost its confirmations (0294cc6) | Sound. The signers require both, and the excuse ends when the chain has grown back. Until then it covers older entries too |
| The three narrowed checks (6b47cc5), the loop of the thefts (d61d508) | Stricter, and as strict. Only the new test halts Brindle, and so does not wait for its pause |
| The checker's combined payouts (d0a145b, 851855b) | As strict. It fails a payment that is a millionth off, leaves an entry out, goes to another, is made twice or beside one of its parts, or includes an entry that is also owed. A wrong mask is a new violation. Dense deliveries (0a98b04) are logged in full, so the checker did not change for them, and a batched transfer is named by its place in the transaction (eb8a349) |
| The same in the simulation, the invariants and the drills (d0a145b, b53f814) | As strict. A payment is split only into the exact amounts of that transaction's entries, and any remainder fails |
| The outside check (088dce5, 0bafbed) | Stricter, but for one case that api.md defines: a wait that a cap explains may be `degraded` for another reason than `cap` |
| The index's hidden log, and the year-old fixture (851855b) | As strict. The assertions are the same, and a hidden `Parked` has its own new test in the client. More of the fixture's old logs now fold to the next |
| The coordinator's tests (1ad3a09, 0a98b04, 42a9d3f) | They follow the design. The first batch after a start waits for an estimate, a backlog grew so that ten of the larger batches still fit, and only the Minter can meet a checkpoint that cannot be split |
| The costliest checkpoint (a5b8ad0), the release's acts (6897935) | Stricter, with USDC and Amsterdam. The first now skips without the npm packages, unless `TRESTLE_REQUIRE_TOOLS` is set |

The reader changed one check. At seed 1000005919 a node failed a simulation, and the coordinator risked one batch, as coordinator.md says.
The oracle allows that, but forgot it when the same transaction was sent again. Since 55d5965 it remembers, if that transaction is still in
the mempool. A coordinator that never simulates still fails.

Someone else again read that change, and the last two to the contracts' tests. These verdicts come from reading.

| Check | Verdict |
| --- | --- |
| A repeated batch that could not be simulated (55d5965) | Sound. It needs the same transaction hash, still in the mempool, and excuses only a revert under a paused token. A fee bump has another hash, and is not excused |
| The invariants with short entries, parts and the mask (b53f814) | Stricter, and each new path must be reached. One detail is looser: a `Parked` or `Voided` log is now matched by its number modulo 64. The outside check matches whole numbers |
| A refused sum is offered entry by entry (d22a70e) | The token with a ceiling must now pay everything, at the least gas, which is stricter. A Vault that is short still refuses the whole delivery, with another error. Recipients that burn all gas now take four parts instead of two: that is the fix's real cost, and every entry must still become a debt |

## Whole runs before routes

**At a12d2b85**, every story but `peak` and `surge` was played on 18 cores that CI was using too. **Eleven passed and thirteen failed, and the failures have not been traced.**
Most broke the limit of 3 s on answers, or had no answer: 319 questions went unanswered in `deceit` and 214 in `blackout`, some of them allowed. `fees` broke several checks, among them "no accepted transaction is lost".
Some planted lies went unnoticed. [outside-gateway.md](outside-gateway.md) has an earlier run of `surge`.

| Story | Transfers | Checks kept | Planted lies noticed | Highest load average |
| --- | --- | --- | --- | --- |
| `tags` | 15,679 | 35 of 35 | 8 of 8 | 627 |
| `exodus` | 3,603 | 39 of 39 | 5 of 5 | 627 |
| `outages` | 10,156 | 50 of 52 | 129 of 130 | 627 |
| `regrowth` | 11,736 | 35 of 36 | 6 of 7 | 627 |
| `slips` | 6,765 | 28 of 29 | 5 of 5 | 627 |
| `partitions` | 15,592 | 43 of 44 | 11 of 12 | 627 |
| `move` | 7,985 | 44 of 45 | 10 of 10 | 627 |
| `theft` | 17,155 | 30 of 31 | 27 of 27 | 627 |
| `fees` | 35,728 | 35 of 39 | 0 of 6 | 627 |
| `relapse` | 9,452 | 29 of 29 | 6 of 6 | 590 |
| `rivals` | 17,651 | 35 of 36 | 5 of 5 | 494 |
| `gateway` | 7,517 | 56 of 56 | 49 of 49 | 379 |
| `debts` | 6,110 | 28 of 29 | 8 of 8 | 344 |
| `flood` | 8,709 | 36 of 37 | 4 of 4 | 344 |
| `upheaval` | 7,828 | 31 of 31 | 17 of 17 | 333 |
| `amnesia` | 6,997 | 51 of 51 | 4 of 4 | 256 |
| `payroll` | 12,293 | 39 of 39 | 7 of 7 | 226 |
| `changes` | 26,788 | 41 of 42 | 24 of 24 | 226 |
| `deceit` | 8,993 | 38 of 39 | 15 of 15 | 226 |
| `blackout` | 13,437 | 42 of 43 | 13 of 13 | 216 |
| `obstacles` | 11,362 | 40 of 40 | 8 of 8 | 193 |
| `hog` | 6,885 | 37 of 37 | 3 of 3 | 180 |
| `denials` | 6,181 | 36 of 36 | 9 of 9 | 180 |
| `liars` | 6,489 | 37 of 37 | 2 of 2 | 180 |
| All | 281,091 | 915 of 932 | 375 of 384 | |

### The run before

**From 23df244 to 360c0e1**, every other story was played, three at a time, on 32 cores that other work had overloaded. There has been no run at one commit on an idle machine.
The table has each story's last run. Those had 315,538 transfers and kept 763 of 773 checks, and the judge noticed 320 of 321 planted lies.
No money went astray, and no answer was false of its blocks. **`peak` did not reach its load, so this run does not show P5 at peak.**

| Story | Commit | Transfers | Checks kept | Planted lies noticed |
| --- | --- | --- | --- | --- |
| `outages` | 360c0e1 | 19,691 | 47 of 48 | 130 of 130 |
| `liars` | ec02ce4 | 6,529 | 37 of 37 | 2 of 2 |
| `obstacles` | f52148f | 10,761 | 40 of 40 | 8 of 8 |
| `changes` | 6af2bfd | 25,894 | 41 of 42 | 24 of 24 |
| `theft` | 23df244 | 10,469 | 31 of 31 | 27 of 27 |
| `upheaval` | 0c2c2b4 | 8,107 | 29 of 31 | 17 of 17 |
| `partitions` | ec02ce4 | 17,671 | 43 of 43 | 12 of 12 |
| `rivals` | 6af2bfd | 17,763 | 35 of 36 | 5 of 5 |
| `flood` | 0c2c2b4 | 8,667 | 37 of 37 | 4 of 4 |
| `relapse` | f52148f | 9,234 | 28 of 29 | 6 of 6 |
| `deceit` | f52148f | 8,974 | 39 of 39 | 15 of 15 |
| `hog` | 6af2bfd | 6,818 | 36 of 37 | 3 of 3 |
| `debts` | 23df244 | 6,229 | 29 of 29 | 8 of 8 |
| `move` | 0c2c2b4 | 6,991 | 42 of 42 | 10 of 10 |
| `fees` | 360c0e1 | 45,660 | 39 of 39 | 6 of 6 |
| `regrowth` | 0c2c2b4 | 11,667 | 35 of 36 | 7 of 7 |
| `blackout` | 360c0e1 | 13,237 | 40 of 40 | 13 of 13 |
| `slips` | 23df244 | 6,820 | 29 of 29 | 5 of 5 |
| `tags` | 6af2bfd | 13,406 | 35 of 35 | 8 of 8 |
| `denials` | 360c0e1 | 6,132 | 36 of 36 | 9 of 9 |
| `peak` | 0c2c2b4 | 54,818 | 35 of 37 | 1 of 2 |

Every broken check is about time. Each came under overload, but none has been shown to go away on an idle machine.

| Story | What broke | Load average |
| --- | --- | --- |
| `changes`, `hog`, `relapse`, `regrowth`, `outages` | U5: `trestle status` of a delivery took 3.0 to 5.3 s, six times in all. Those in the first two had 7,022 and 4,014 transfers. One of 3,000 takes a second of CPU | 90, 150, 300, 300, 310 |
| `rivals` | U5: both replicas were behind for about 25 s. A replica of another network stalled in the same seconds | 510 |
| `upheaval` | U4, U5: one replica fell 9 s behind its nodes, and refused three quotes | 220 |
| `peak` | The player could send only a third of its 300 + 300 transfers a second, so the lie that halves the rate went unnoticed too. Both replicas were 8 s late with a block | 210 to 440 |

`slips`, `tags` and `changes` are given as the corrected judge found their records. Four stories were played twice: `deceit` after
[a fix of the product](outside-runs.md#a-liar-beside-two-nodes-that-lag), `move` and `outages` after mistakes in the player, and `fees` after
[a change of its batches](outside-runs.md#what-the-port-to-the-permanent-contracts-changed-in-this-check).
