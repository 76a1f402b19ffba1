# Checks that were changed after a failure

A reader who had made none of these changes compared each check with the one before it. "Passes" means that the restored check was run.
The other verdicts come from reading. The reader's own changes are at the end, and nobody else has read them.

## Up to 530cbd75

| Change | Verdict | Now |
| --- | --- | --- |
| A signer may drop a lane checkpoint after 1,024 later ones (b079cf1f) | Right. The manual had that bound four days before the failure, and the judge allows it only once a cursor has passed it by that much | Unchanged |
| The gateway's own lines said which orders count in its statement (347af691) | **Weaker:** any choice passed, if it was always the same | The judge finds the order's signature in the treasury's transactions. It passes, and a planted lie is noticed |
| The clash of a `ledger_reference` uses only good payments (347af691) | Right, since a failed payment may be tried again. But it never tried the other speed, which was [gate-1](bugs/gate-1.md) | `repeats` does |
| The batches of `fees` use numbers (360c0e17) | **Weaker.** 500 texts cost 3 ETH at 250 gwei, so no client can send them under the cap. But 500 numbers are too cheap to meet the cap at all | It also sends 100 and 400 texts, which come close to it. That passes |
| The rival of `hog` is listed, and reserves turns | Stricter. It must bid for nine blocks in ten, and win over a quarter | Unchanged |
| The cheat of `liars` may leave out a lane | As strict. The contracts allow it, and `hog` holds P5 against it. A late run must change nothing | Unchanged |
| The nodes of `flood` give 2 MiB | As strict: the block must exceed a reply, and has the same 48,000 deposits | Unchanged |
| `slips` resumes by hand | Stricter. It reaches the same state, and requires two refusals first | Unchanged |
| In `changes`, one cancellation in four comes second | As strict. It adds an ending that the judge already required, and the other three still race | Unchanged |
| coordinator-31 and -32 in the simulation (dc509afd) | Stricter: the same histories must now keep P5. The rival of one test need win only 30 blocks, since the Slot refuses it the rest, and that is asserted | Unchanged |
| coordinator-31 in the coordinator's model (dc509afd) | **Weaker.** It asks only for a catch-up, and mints still wait 66 s. That coordinator is a second from its node, which P5 excludes. But no test kept the same full blocks with a near one | `TestANearCoordinatorKeepsUp…` does, and passes |
| monitor-15 (8ca57c0a) | The expectation was reversed, and cannot be restored: an honest history has the same blocks. The alert is required, and so is the pause once a reorg drops the transfer | Unchanged |
| The API's tests wait a minute for nodes (691c0b27) | **Weaker** in one test, where a replica could wait for one hanging node of three and pass | `TestOneBadNodeOfThreeChangesNoLookUp` also needs answers within the real second. It passes |
| The payroll's tests (4d62a434) | As strict. The rows that are removed are now known to be paid, and 7 ms only orders a step and a block | Unchanged |
| The reorg comes a second later (f5308a8f) | It chose one of two timings | Both are played, and pass |
| Two allowances that were [wider than the manual](changed-checks-sdk.md) | **Weaker,** as that reading said | Only a status may go back, and only for its own lane. A replica may refuse only a `min_block` that waits for the block that it holds back. `denials` passes that |

## Since 530cbd75

| Change | Verdict | Now |
| --- | --- | --- |
| The expected failure of coordinator-110 left out seed 203007 | **Weaker** | It is in the simulation's `seeds.txt` |
| `TestAWindDownPausesNothing` and `TestMonitorThatFallsBehindSaysSo` set `max_unverified` | **Weaker.** They cannot be restored, since [known-7](bugs/known-7.md) pauses behind a node that stands still | Each has a case with the defaults again: a node that falls three minutes behind, and a stuck one beside few mints. They pass |
| The outside judge takes an order that is set aside for ended | **Weaker.** It passed `failed` of an order that a stranger had had paid, which is [guard-3](bugs/guard-3.md), and no order had to reach its end | Every payment counts, whoever sent it. No end may come before the deadline, and some order must be followed to `cancelled`. It passes, with two planted lies |
| `TestEveryPaymentIsPaidOnceThroughFaults` revokes withheld orders | **Weaker** | A stranger first submits each order that is already `cancelled`, and must fail. It passes. It cannot require `queued`, since some have ended by then |
| The gateway's tests that expected an order to end at once | They follow from guard-3. `TestAnUnsentOrder…` follows such orders to their ends | Unchanged |
| check-2 | Right: only for 5 s after a cut of 30 s, and only while the named block is older than its end. `stale` for blocks that do not fit is in api.md | Unchanged |
| check-4 | Right. `FORGERY` passes only if no lost entry stood consumed, and must name a delivery of one | Unchanged |
| check-5 | Stricter: each lie is told at least eight times | Unchanged |
| The API's tests expect a 503 for `held` or a 404 | Right. Each old answer claimed what the replica could not know. The 503's cause is asserted, and the true answer once it can know. `held` is still required where the ledgers prove it | Unchanged |
| The SDK's scenes near the daily cap | The wait hides [clients-104](bugs/clients-104.md), which has a test of its own. The bound of 24 is stricter | Unchanged |
| Later changes to the tests of payrolls and the SDK | As strict. A row that a reorg took is `pending`, since it can still be paid, and one more run is refused | Unchanged |

## The reader's own changes to the outside judge

| Change | Why | What bounds it |
| --- | --- | --- |
| A 503 for `node_rate` is excused | [known-3](bugs/known-3.md). In a pause most transactions revert, and the recorder asks about 20 a second | The judge adds up the recorded questions by the manual's costs. The index must lack the hash. Two planted lies |
| A cancellation's 503 is excused | It waits for a final block of Brindle ([ops-4](bugs/ops-4.md)) | Only that message, and for 3.5 s beyond the confirmations, from the request or the last fault. One planted lie |
| A list by stage may leave out a transfer that a shorter branch has made `confirming` again | api.md says that a replica keeps its confirmations, and statuses were already judged so | The lost branch must have had them. Each listed stage must now match the filter |
| Lanes 1 and 2 may use the last tenth of the daily cap | The contracts' [new rule](../docs/caps.md) | The judge keeps each lane's share itself |
| `partitions` pastes a joiner before `é` | [pay-12](bugs/pay-12.md) refuses one between ASCII characters | The old reference must now be refused |

A second model read those five against the manuals. It played no story.

| Change | Verdict |
| --- | --- |
| `node_rate` | Right. Refusals cost nothing in its sum, so none excuses the next, and a hash that the index must have is never excused |
| A cancellation's 503 | Right. It ends with the finality of a block of Brindle, and needs the exact message |
| A list by stage | Right. It needs a lost block of that height on the transfer's branch. The check of each listed stage is new, and stricter |
| The last tenth | It is the contracts' rule for a run of under 25 hours. It would pass a second delivery in the block that completes a share, by at most one transfer. No planted lie aims at the share itself |
| The joiner | As strict: a joiner is still pasted, and the old text must be refused |
