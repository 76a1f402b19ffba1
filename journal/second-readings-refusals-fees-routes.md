# A second reading of logged refusals, the last changes to fees, and the checker's routes

Somebody who wrote none of these read them at 45098a67. Each run was made once, on a light network and a busy machine.

## Refusals that are logged on Brindle

[open-5b](bugs/open-5b.md) had been tried with kills and a lost database, but not with reorgs. One gateway on SQLite took a request every 80 ms, of which nine in ten were over its limit.
Brindle had a reorg of two blocks every 3.3 s, which dropped all or half of their transactions. After each recovery that was checked, the limit was raised, so that a forgotten refusal would have been paid.

| Step | Result |
| --- | --- |
| Reorgs and two kills, then an early backup, recovered under reorgs | All 247 refusals were repeated with their code, and all 28 payments were found |
| The gateway is killed, a reorg drops its last three transactions, and a copy of its database is recovered | The recovery shut those batches out |
| An empty database, recovered under reorgs | All 261 refusals were repeated, those of the dropped batches too |

31 reorgs dropped 27 transactions, besides those three. No refused request was paid, and each of 29 payments was paid once. Not tried: PostgreSQL, and a reorg as deep as a lane.

## The payroll

| Fix | Tried on the real programs | Verdict |
| --- | --- | --- |
| [open-1c](bugs/open-1c.md) | A handover before and after the cancellation, two copies at once, a deleted column, other spellings of its name | **The plural paid a row twice:** [open-1d](bugs/open-1d.md), now fixed. The rest held |
| [open-8b](bugs/open-8b.md) | A changed reference on another machine, with the same amount and with another | Both were refused |
| [open-6c](bugs/open-6c.md) | `12,50` before notes, and `2500,5` among words | Both were refused |

The verdicts on the attempts are in the open entries: [open-1b](bugs/open-1b.md), [open-2b](bugs/open-2b.md), [open-5c](bugs/open-5c.md), [open-6b](bugs/open-6b.md) and [open-8c](bugs/open-8c.md).

## Fees and the fork

| Change | Verdict |
| --- | --- |
| [half-full](bugs/half-full.md) | Right. `TestAFeeRisesOnlyWhileThatMayHelp` and `fees.test.ts` got larger blocks, and kept their limits. Each fails without either half of the rule, so both are as strict as before |
| [old-terms](bugs/old-terms.md) | Right from the pause on, and its tests pass. **It hid a remainder:** [old-terms-b](bugs/old-terms-b.md), which is open |
| [fork-1](bugs/fork-1.md) | Right. Its test fails without either part. The fork's mark is now in the vote on a header, so a node that leaves out `blockAccessListHash` counts as one that disagrees. That delays, and gives no wrong answer. It was not tried |
| [fork-2](bugs/fork-2.md) | Right, by reading, and its test passes. A reorg across the fork only prices the deposits again |

## The checker

These are the rules that [lab-routes.md](lab-routes.md) loosened, held against the format of scenarios.

| Rule | Verdict |
| --- | --- |
| An Escrow that cannot pay may record a debt | As strict. Only a shortfall allows it, which is a finding of its own. A new test holds it to the dollar. One delivery's debts are judged together, so a small payout beside a large one is excused too |
| An order that waits for its window was offered | As strict. The format says so, its wait counts from when it was due, and one that is never acknowledged still fails a run without a pause |
| A broken route tolerates `payment_lost` and `misreported` | **Too lax in one case, and mended.** The format holds such a route to its caps and its Escrow alone. But with `drained = true` no payment may wait, and one that was still queued counted as lost, and so was tolerated. It is now `not_drained`. The new test failed before |
| `--probe` skips a broken route | The format has no probe. The audit must fail there. The look-ups are skipped too, so nothing asks that route's API |
| Chaos's longer list of absent kinds | As strict. The three additions are new kinds, and every old one must still be drawn. So chaos never hits a filler or one of Patroni's machines |
