# The gateway in a simulation

## The problem

The gateway had 152 of the last round's 409 bugs, and was the only service that `lab/sim` did not run. Its core is about to be rebuilt, which needs a net that survives the rebuilding.
The other services have a `Step` that a simulation calls. The gateway has some thirty loops, a database and a client with goroutines of its own.

## Where to cut

| Option | Why, or why not |
| --- | --- |
| Drive the store and the dispatcher, as `gatewaytest` does | Those are what will be replaced. It also leaves out the handlers, where the first bug turned out to be |
| Real processes under faults | They exist, in `lab/e2e` and `lab/outside`. A run takes minutes, and does not replay |
| Add the gateway to the world of `lab/sim` | That world runs coroutines on one goroutine, and its oracle takes every signed transaction for a coordinator's |
| Whole replicas in a `synctest` bubble, behind their HTTP handlers | Chosen. The product gained two seams: `gateway.Surroundings` and `store.OpenThrough`. Only `process.go` imports the gateway |

PostgreSQL has its own clock and cannot run in a bubble, so replicas share an SQLite file through a driver that plays the server: it has the lock, ends connections, and loses answers.
The code that only PostgreSQL reaches is therefore not run.

The judge reads no tag, link or table. Each payment's amount has a 1 in one of the six decimals, so the decimals of what a recipient has received count its payments.
That also counts equal twins, which no log tells apart.

## Replaying a seed

| Build | Result |
| --- | --- |
| Go as it is, with `GOMAXPROCS=1` | 2 of 30 storms hung. A goroutine that waits for a mutex keeps the bubble's clock still, and a frozen process holds mutexes |
| Two edits of the runtime: no preemption, and waiting for a mutex counts as idle | 0 of 10 seeds gave the same fingerprint twice |
| Seven more: fixed random numbers for maps, selects and timers, and no real clock or tick count in mutexes and the scheduler | 10 of 10, which was taken for proof. Of 200 seeds on a busy machine, 12 then differed |
| The same without the edit of `select` | 10 of 10. Its generator is the thread's, which a fixed seed and one thread happen to make repeat. The edit stays, because nothing guarantees one thread |
| Five more, in `context`, which cancelled its children in the order of their addresses ([replay-1](bugs/replay-1.md)) | 120 of 120, with and without a trace, on a busy machine |

The other edits were not measured one by one, since each variant recompiles everything, in about 190 s of a core. The collector runs only when the run calls it, at a moment when all goroutines are idle.
Addresses still vary, so a large map of pointers elsewhere could do the same, and rarely. The test of replays therefore belongs to the long search, and not to CI.
A first guess was that a trace changes nothing. It changed the fingerprint, so a run now always makes its trace, and may discard it.
A process for each seed also means that nothing has to be torn down, and that a panic or a hang costs one seed.

The build tag `faketime` was considered and not tried. It has no trouble with mutexes, but needs the same edits for the order.

## Speed

A seed takes about 2.5 s of a core, against 0.2 s in `lab/sim`, so 10,000 take seven hours of one core. About half of that is the gateway's own polling of its database, and a quarter of the whole is
reading and decoding the one JSON row of state, which every transaction does. The EVM takes a tenth. Nothing was tuned except that the driver keeps its prepared statements, and nodes their answers, from the start.

## What it found

| Bug | How often | |
| --- | --- | --- |
| [cancel-restored](bugs/cancel-restored.md) | 4 in 1,000 runs with a loss | A cancel answered `cancelled` from before the loss, and the payment was then made |
| [twins-1](bugs/twins-1.md), its last case | 3 in 1,000 | A lost order and its twin kept each other waiting |
| [doubt-1](bugs/doubt-1.md) to [doubt-4](bugs/doubt-4.md) | | With a stricter judge, while [payments in doubt](payments-in-doubt.md) were built. |
| [gatewaysim-1](bugs/gatewaysim-1.md) | 3 in 40 runs with too deep a reorg | The treasury stopped for good |
| [gatewaysim-3](bugs/gatewaysim-3.md) | once | A busy sender's orders stayed `sent` |
| [gatewaysim-2](bugs/gatewaysim-2.md), [-4](bugs/gatewaysim-4.md), [-5](bugs/gatewaysim-5.md) | once each | After a loss, a failure became a cancellation, or an end was hidden after its event |
| [gatewaysim-6](bugs/gatewaysim-6.md) | once | Too deep a reorg paid what had failed, and no list had it |
| [gatewaysim-7](bugs/gatewaysim-7.md) | once | An order that had been delivered failed just after such a reorg |

No key was ever paid twice, and no storm ever failed: every bug needed lost data or too deep a reorg.

About 8,500 seeds ran in all, on fourteen builds, while the gateway and the judge were changing. The last 1,393 ran at 7545921f, and one of them failed, as gatewaysim-7. No one commit has had 10,000.

The simulation itself was wrong four times. It sent a key in its other spelling after a loss, which the gateway refuses with advice. It waited for a doubt that a recovered gateway no longer had.
Nobody paid a debt again that a deep reorg had brought back.
And it called a recovery stalled while the faults went on, and took its database away every few seconds. Storms now end after four minutes. That run also showed that `recover --cancel` logs its notes anew each time it is started.

## Planted bugs

| Bug | Seeds played until it showed, on three commits | As |
| --- | --- | --- |
| [guard-1](bugs/guard-1.md): pruning forgets the key | 2, 2, 5 | end changed |
| [world-4](bugs/world-4.md): a key in quotes is another key | 1, 1, 1 | wrong answer |
| [known-1](bugs/known-1.md): a recovery reads part of the chain | 3, 21, and 1 once it read less | paid twice |
| [ops-4](bugs/ops-4.md): a cancellation leaves no trace | 1, 4, 2 | false failure, end changed |
| [guard-3](bugs/guard-3.md): an order is cancelled while it can be paid | 1, 1, 1 | false failure |
| [yard-1](bugs/yard-1.md): a delivered and dropped payment is sent again | 10, 7, 36 | paid twice |
| [porter-4b](bugs/porter-4b.md): a recovery does not read the repairs | 30 and 10, on two | paid twice |

A run ends at its first violation, so the first two show before the second payment is made. Both also need the keys' second record taken out, which came later and guards the same thing.

guard-1 was first missed in 500 seeds, because the gateway prunes 128 payments at a time and hardly any run was quiet for a whole retention. Runs with a short one now outlast it.
[ops-1](bugs/ops-1.md), planted by taking out three checks, was missed in 200 seeds and is not kept. The cause was not traced. A likely one is that these databases are so small that the old log has nearly every page.
The bugs of `trestle pay`, such as courier-1, are outside the gateway, and the code of steward-1 and till-2 has been replaced. yard-1 and porter-4b stand for that family.

## What it shows to be unneeded

Each row took something out, and played the stories in which that could matter. Silence shows only that the judge's rules hold without it, in that many runs.

| Taken out | Runs | Result |
| --- | --- | --- |
| Marking a copied SQLite file as stale | 120 | nothing |
| A starting replica's wait for a new block (`CatchUp`) | 120 | nothing |
| Receipts, by which a running replica notices a loss | 120 | nothing |
| Those three, the lease's count of writes, `checkHistory`, and the comparison with the ledgers before a cancel | 300 | No wrong payment. In 4 runs an end changed: the two that were read refused a paid order as expired |
| `shutOutDropped`, which uses up links during an incident's pause | 120 | nothing |
| The lease's fencing | 120 | No wrong payment, but 11 stalled, and 7 crashed on the edit itself |
| The wait of an order for its lost twin (`awaitingLost`) | 120 | 1 `succeeded` became `failed` |
| Reading notes back in a recovery | 120 | 19 false failures, and 18 changed ends |

- **The chain of links, the tags and the notes are what keeps the money right.** Six other guards against an old database can go together without a wrong payment. They overlap, and only make a loss show sooner,
  which matters for answers. One rule could replace them. The judge lets a gateway forget a payment until its recovery, and here the company always sends everything again, so this says nothing of a loss that nobody notices.
- **`shutOutDropped` repeats the contracts' repair mark.** It is still needed for the ends of commit 530cbd75, which the simulation does not deploy. The same goes for `holdBackOrphans`, which returns at once in every run.
- **The lease is not what keeps a key from paying twice,** but the leader's memory relies on it.
- **An end is decided in too many places.** Four of the bugs came from an end being in a verdict, a row that awaits a link, an event and a note, with a path that missed one. A state machine should take the note as one of its inputs.

200 seeds run 92% of the statements of `dispatch`, 89% of `treasury` and `sponsor`, 85% of `recovery` and 78% of `store`. They never reach `Store.Reopen` or `DoubtQueued`, which are gaps of the simulation and not dead code.

## A second route

A third of the seeds have two routes, and a sixth story halts one's destination or takes its nodes away, in half of the runs before the gateway starts. Every payment on the other route must end before the broken one is mended.
Too deep a reorg excuses nothing on the other route, and keys that have ended are tried on the other route, also straight after a recovery. The sixth story changed which seed plays what, so the seeds that are named above belong to their commits.

Each route has a home ledger of its own here. Sharing one would have needed a repair of both routes for each deep reorg of it, and the routes' keys share no nonces anyway. The lab's networks do share it.
Nobody fills a fast payment here, and no ledger lies. The simulation shows that the sound route's payments end, and not that they take no longer.

The first 500 seeds on [the state machine](payment-machine.md) gave one stall, [doubt-5](bugs/doubt-5.md).

## A second reading of the judge

| Part | Verdict |
| --- | --- |
| `isExcused` | It was too wide. It excused a changed end, a false failure and a wrong answer in any story that would lose data, even before the loss. It now waits for the loss. It still excuses `false success` and `not paid` for every key after too deep a reorg, even one that is first sent after the repair |
| What stands in for `false success` | It is weaker than the promise. `isErased` wants a remedy only for the treasury's payments, and only if the recipient has nothing. An erased order that is not listed would pass, and so would one erased twin of two. `balanceBooks` does not run in those stories either |
| `mayBeRevived` | Sound without a loss, now that `isUnlisted` covers the treasury: whatever it lets be paid must be listed. It is wider than it need be, since it takes in orders that are first sent after the reorg. With a loss, nothing checks the list |
| Storms end after four minutes | Sound. Progress is promised only once faults end, and every rule of safety still runs. The cost is that a late restore or recovery meets no new faults |
| No wait for a doubt on a key that is refused after a loss | Sound. That gateway has no such payment to list. `created` still judges the refusal, and a later answer that shows the payment brings the wait back |

The stories never reached [gatewaysim-8](bugs/gatewaysim-8.md), which needs a refusal that is lifted between a batch and its finality. The judge would report it as `paid twice`, even though it is now listed.

With the narrower judge and the fixes of gatewaysim-6 to -8, seeds 2,300 to 2,799 gave one failure: seed 2549 stalled, as [gatewaysim-10](bugs/gatewaysim-10.md), which is older and open.

## Accounts, fees, onward payments and final refusals

Most seeds have two or three accounts, which number their keys alike. An account that reads or cancels another's payment must get `payment_unknown`, and its lists and events must have only its own.
Each account has a second API key with a small limit. A key that has been refused must never be shown as a payment, through either API key or after any loss. [open-5c](bugs/open-5c.md) is planted to show that this rule bites.
Orders carry fees, which the treasury's books must show exactly, in the plain, full and packed forms. The accounts are those of the config file: the owner's operations, and accounts' own prices, are not simulated.

Two routes now share their home ledger, and payouts and orders go on from one destination to the other. That found [gatewaysim-11](bugs/gatewaysim-11.md).
The stories with too deep a reorg keep a home ledger for each route, so they have no onward payments. Nor has the story with a broken route, and no onward payment is refunded.

**One rule of the judge was narrowed.** With a shared home ledger, 3 of about 35 runs with a broken route stalled. A payout with a text waited on the sound route, since the dead destination may have paid that text.
That is a limit in the manual, and the price of paying a text once across routes. The old runs never met it, because their clients knew no other route. Such a payment now need not end before the route is mended, and must end afterwards.
A second reader took customers' orders out of the rule, since a gateway asks no other destination about those, and 36 seeds passed. For the treasury's payouts the wait is the true price of that promise, but the gateway [did not then keep the promise](bugs/two-routes-3.md). The wait also [held up other payments](bugs/two-routes-2.md), which this judge cannot see: it demands that they end, and does not time them.

### What a seed costs

| Change | Effect |
| --- | --- |
| Each seed draws a least interval for the gateway's polling: none in one seed of twelve, and else 0.3 to 0.9 s | The loops fell from 58% of a profile to 30%. Timings that need fast polling are now rarer |
| The company polls less often the more keys it has | Not measured alone |
| A cache of read-only queries in the driver | Not built. The profile promised about a fifth, and it would have had to keep snapshots exact |

The rest is flat: SQLite has about a quarter, and the state's JSON and the EVM a tenth each. The new features took back much of the gain. On a machine with a load of 80 to 100, 171 seeds took 4.6 s of a core each.
Four seeds of the old simulation had taken 7.3 s each there, at a load of 44, which is too few to compare. So 10,000 seeds still need about 13 hours of one core.

The planted bugs share one build, and each starts at a seed that showed it. All eight took 108 s on four threads. The sample plays 18 seeds in place of 40, and goes on until it has reached every wanted state.

At c299bcc7, 212 seeds ran, and one failed: [gatewaysim-12](bugs/gatewaysim-12.md), which has since been fixed. No commit has had 10,000.
