# A payment's life in one function

## The problem

The gateway had 152 of one round's 409 bugs. A payment's rules were spread over five packages, and the store alone changed a payment in fifteen places, each with its own checks and its own list of rows to write.
[The simulation](gateway-simulation.md) traced four bugs to one cause: an end was in a verdict, an event, a row that awaits a link and a note, and some path missed one of them.

## The design

`payment.Next(state, event)` has no I/O and no clock. It has five phases, each of which is one short function, and thirteen events. Its result says what must be stored with the new state: an event, a note, or a payment that makes an erased one good.
`store/advance.go` is the only code that changes a stored payment. It reads the states, calls `Next`, and derives every row from the state before and the state after.

| Question | Not chosen | Chosen |
| --- | --- | --- |
| Who calls `Next` | The leader, which would then store whole states. A cancellation comes through any replica, so the store would have to check every rule again | The store, inside the commit. The leader also calls it on its own copy, only to skip commits that would change nothing |
| The stored form | A row for each payment's state. Plain rows took 3,133 bytes a payment against 408 ([gateway-storage.md](gateway-storage.md)) | The packed pages and batches as they were, so no migration was needed |
| A table of transitions | It reads well for the six common steps. Most rules depend on a reason or on whether the payment is an order, and would have become guards that point elsewhere | A `switch` for each phase |
| An event that does not fit the phase | An error everywhere. Most reports are repeated after a lost commit | `ErrTooLate`, which a seal turns into a refusal of the whole plan, and which any other report passes over |

A sender still chooses how long a blocked payment waits, and which queued order may claim a transfer that several could have made. Both need the ledger's view of other payments, which one payment's state does not have.

Two features have tested the design since. A fill is more of `Seen`, and one rule: a filled payment that its batch can no longer make is put in doubt, and not sent again. A dry float is one more event in the queued phase, where nothing signed can pay.
Its hard part was the recovery, which matches a request to a ledger's payment by its speed. Matching either speed would have let a key change its speed after a loss, so such deposits are numbered in series that begin with a character of their own.

## What was deleted, and why that is safe

| Deleted | Why it is safe |
| --- | --- |
| `apply`, `saveProgress`, `undefer`, `restate`, `doubtVoid`, `dateByReturns`, `settleGivenUp`, `DoubtEnds`, `DoubtQueued`, `DoubtGivenUp`, `Reopen`, `EndAsNoted`, `Requeue` and `Release`, and the bodies of `judge`, `cancel` and `Settle` | Each was one transition with its own copy of the writes. The transitions are in `Next`, and the writes in `advance` |
| The second check of an operator's decision, in the store | The command and the store now run the same `Decided` event |
| The trial plan for denied payments (`spareMade`) | A denial withholds a payment that has a ledger reference, as it always did an order, and the treasury's ordinary plan then looks for its end. Any other payment can have been made only by a lost batch, and its failure stays hidden until a link that such a database cannot send |
| The leader's memory of denials and holds that it had yet to store | They are stored when the hook answers, through the same event as a posted decision |
| The search for payments that hang a hook | See [screening.md](screening.md) |

## What stays, although the simulation can do without it

- **`shutOutDropped` and `holdBackOrphans`** repeat the contracts' repair mark. The ends of commit 530cbd75 lack that mark, and the gateway must still run on them.
- **A starting replica's wait for a new block.** Alone it changed nothing in 120 runs, but without it and five like guards, four of 300 runs changed an end. It now delays only its own route.
- **The notes, and the wait of an order for its lost twin.** Without them ends changed. They read back a recorded fact, so they are not the guessing that "stop and list" rules out.

The machine did not make the gateway shorter, though that was an aim. Its commit added 732 lines in the new package and took 452 out of the others, after about 200 that the same commit spent on three bugs and on posted decisions.
Most of what is left to delete is the recovery of lost keys and ends, which callers rely on.

## Tests

A random walk of 20,000 lives checks seven promises after every step, in a third of a second and with no database. The older tests and the simulation passed at the first run, except two that [screening.md](screening.md) and [stress-3](bugs/stress-3.md) concern.
