# How do people carry out a replacement or a move?

The contracts ask a quorum of signers to endorse two rare things: a new admin or guardian, and a handover. This file is
about the commands around that. No option here was built twice, because none of the choices is about speed.

## Endorsements are made by hand

| Option | Why not, or why |
| --- | --- |
| The signer service endorses a handover by itself once the bridge is drained, and publishes it on its feed | `close` asks a successor only for its predecessor and its token. If the guardian missed a false one, the services would hand it all the backing with nobody looking. A replacement cannot be judged by a program at all |
| Operators sign the digest that the contract returns, with any wallet | The same key signs checkpoints, so a node that returned a forged checkpoint's digest would get it signed |
| **`trestle endorse` reads the signer's own nodes, computes the digest, and prints a signature** | Chosen. It needs no new port and no state, and the admin's command ignores any signature that does not verify |

## What a signer checks before a handover

The two ledgers have no common moment, but the test needs none. A closed Vault's outbox never grows, and a closed
Minter's grows only by refunds of that outbox's deposits. So if, in a final block of each ledger, each inbox has consumed
the other's whole outbox, nothing is under way. A retired end keeps that state, so the same test works when one ledger
has moved. It reads two states on each ledger, and no logs.

The successor's code is compared with what this build's constructor leaves, run in memory on top of a stand-in for the
predecessor, and its creation transaction with this build's constructor. The predecessor's own code is not compared,
because in a real move it is of another version.

## What writing the commands showed

- **An old endorsement could split the bridge.** The handover's digest first had no count of closings. After signers had
  endorsed one pair of successors and then another, an admin could have moved each ledger to a different pair.
- **A gas estimate loses to a stolen admin.** `cancelAll` and accepting the admin's role cost about 1,850,000 gas with a
  full schedule, and the thief can fill it after the estimate. Both are sent with at least 3,000,000.
- **A lapsed change keeps its place,** so scheduling it again reverts. The command cancels it first.
- **A cancellation must not need both ledgers.** The first version read both before it sent anything, so an outage of one
  node would have let a change through on the other ledger.

## The drills

With 5 deposits and 5 burns a second, 1 s blocks and up to 4 confirmations:

| Drill | Transfers that ended exactly once | Result |
| --- | --- | --- |
| A move, Ashgrove first | 364 | No pause. A debt, a reference and the spent caps carried over |
| A move, Brindle first | 363 | The same |
| A stolen admin keeps both schedules full | 432 | It executed nothing, and was replaced |

Without the guardian's cancellations, the last drill fails, because the thief executes its changes.
