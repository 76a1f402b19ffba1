# Replaceable ends over permanent contracts

**Problem.** The Vault had 177 bytes of room, and needed compact batches, debts by entry and a wind-down. A move carried the dollars and the debts to a new address, which had caused
24 bugs. It needed a running bridge with empty lanes, so there was no way out of a bug in `deliver`. It also raised a cap that had been lowered, and forgot the other ledger's retired ends.

| Option | Vault | Minter | Outcome |
| --- | --: | --: | --- |
| Version 1 | 24,399 | 23,233 | |
| The compact paths pasted into it, with `status()` moved out | 23,318 | 23,882 | An earlier prototype. No room for the rest |
| That, with an escrow, and a handover that copies cursors, caps and voids | about 23,700 | about 27,000 | Estimated, and not built |
| An escrow or mint, a permanent `Inbox`, and separate `Slot`, `Reader` and `Sponsor` | 20,653 | 21,441 | Built |
| That with 200 optimizer runs, and a handover that also copies the terms and the pause | 21,197 | 22,205 | Kept. The limit that we set is 22,576 |

**The inbox's state had to leave the end too.** The first plan had only an escrow. But a successor that delivers what is under way needs the cursors, the void marks, the caps and the basis of the
last repair, and the void marks have no bound. Left in a contract of their own, none of them is copied, and a lowered cap cannot be lost.

**A successor continues the lanes.** The alternative was a successor with empty lanes that queues the undelivered entries again. Each of those transfers would then have two IDs, and a refund would name a deposit
of another deployment. With continued lanes an ID is unique for the life of the bridge. The price is that a move cannot change the lanes' limits or the finality tag.

**Wrong guess: that a move still needed `close`.** The first version kept it, with endorsements over the lanes' hashes. A review showed that once one ledger had moved, a deposit of one dollar voided the other's
endorsements. Nothing needs to be drained any more, so the closed phase and the hashes went. The same review found that a move dropped the confirmations, the terms and the record of pauses, and that `status`
of a retired end showed cursors ahead of its outbox. `Reader` now starts from the inbox, and checkpoints are signed in the inbox's domain, so signers do not notice a move.

**What it costs.** Calls between the contracts add a fixed 16,000 gas to a delivery of mints, and 28,000 to one of releases. The dollar also checks the Vault against its blocklist as a spender, which is 2,000 gas a
deposit. These are whole transactions, which a reviewer measured on the first working version:

| | Version 1 | Now |
| --- | --: | --: |
| A delivery of one mint | 147,338 | 163,128 |
| A delivery of one release | 133,612 | 161,975 |
| Each of 20 releases | 17,899 | 18,764 |
| A skip, and its refund, each of 300 | 12,452 and 12,386 | 13,483 and 14,349 |
| `payDebt` | 81,487 | 123,463 |
| After a takeover: a burn, and a mint to an existing holder | 57,271 and 13,325 | 62,088 and 15,072 |

So the aim that no transfer costs over 3% more is met for single transfers and for deliveries of 300, and missed in these cases.

**Taking over version 1.** Its Vault sends the dollars to whatever is named as its successor, in pieces if the token limits a transfer. So the escrow is that successor, and nothing is forwarded.
The mint's adapter is the Minter's successor in the same way. The review found that version 1 would also accept the new Vault, where the dollars could be lost. An end therefore has no `token()`, and the heir checks
its wiring in the call that version 1 makes as it is closed.

**Admin calls.** A guard inside `Governance` could not reach the one that a successor inherits. An `Executor` that holds the role works with both, and costs the ends no bytes. A pause names no earlier command but
extends the history. Without that, a `schedule` that was stuck in a mempool could run after the `cancelAll` that was meant to end it. What is lost is that `Governance` no longer sees the owners, and cannot keep the
guardian's key from being a signer's.
