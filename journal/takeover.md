# Taking over a bridge of version 1

**The problem.** A bridge of 9d57691 holds users' dollars, debts and paid references, and its contracts can only hand over to a successor.
Its own `close`, `endorse hand-over` and `hand-over` verify that the successor has *its* code, so they refuse the new contracts. This program
had to make those calls, without carrying a second copy of the old services.

## Who audits the old bridge

Version 1 would not endorse a handover while its audit found something to repair. Matching lanes are not enough: after a repair, a drained
bridge can still owe a forged debt, and the new Escrow takes inherited debts to be true.

| Option | Verdict |
| --- | --- |
| Keep the old audit in `internal/chain/version1` | It needs the old `history` and `audit` packages with their replay of debts, which the new contracts were meant to delete |
| Only tell operators to audit first | It drops a check that version 1 enforced. A theft and a repair can also come after that audit, during the timelock |
| Run the old program as a child process | The signer's command would execute another binary beside its key, and pass it the nodes' secret URLs |
| Read the old audit's JSON | Chosen, in under 100 lines |

Only the last was built. The report must name blocks that the reader's own nodes have, no older than the last change of anything that is endorsed,
with the same epoch and number of deliveries. It is not signed, so each operator makes its own. A shortfall only warns, as it did not stop
version 1's move either, and a bridge that is short may be taken over in order to be wound down.

## The order of the services

Version 1's runbook started a second copy of every service, with new folders, ports and keys. Nothing needs signing or delivering between the
drain and the handover, so signers, coordinators and API replicas are instead replaced in place during that gap. That lengthens the closure by
the operators' restarts, 7 to 9 s in the test, and nobody has to edit a configuration.

Monitors cannot do that. Three stolen keys can still deliver to a closed end, which only the old monitor checks, and a new end opens in the
block of its handover. So two must overlap. The first plan ran the new monitor beside the old with a new key and a copy of the folder, which left
the operator with a changed key, port and folder for good. Making the *old* one temporary costs the same and leaves nothing behind.

## Smaller decisions

- **The admin's commands take only the new file.** It names the old ends, and verification ties it to them on both ledgers. Only `endorse takeover`
  and `deploy` accept an old file.
- **Finality goes by the block of the last change,** under the old end's rule. Version 1 read the state at a final block, and used these block numbers
  only under a finality tag. One way serves both.
- **`deploy` no longer creates executors for a takeover.** It did, but no file named them. `new-executor` already does that job.
- **The roles are scheduled with the closing.** A plain admin cannot resume the new bridge, and version 1's program cannot act through an executor.
  Scheduling after the handover would leave a whole timelock in which a pause could not be lifted.

## What the test found

It runs the real programs of 9d57691 on anvil, once with a key and once with a Safe and USDC. Deploying, the services' old folders and the
webhook worked at the first run. Writing and running it showed two faults:

- No command could pay an inherited debt, because `relay` found a debt by its transfer. `trestle pay-debt` is new.
- The Go client reported an order that was signed for version 1 as `BadAuthorization`. It is now `ErrStaleAuthorization`, on which a sponsor asks for a new signature.

The test took 235 s with 3 to 5 confirmations and a wait for finality after most commands. It takes 169 s with 2, and with waits only where the runbook has them.

It does not cover an old bridge that has been repaired or has itself moved, a finality tag, or PostgreSQL. A dollar that limits a transfer, a
change of successor and a lane that was left behind are tested on the real old contracts in memory, in `internal/tools/admin`, with a made-up audit report.
