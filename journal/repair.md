# Repair: rewind, mark, and deliver as usual

## The problem
An inbox's hash never meets its source's again after a single forgery or too-deep reorg. By then the inbox has usually
carried out true entries too, under the wrong numbers. Rewinding alone pays those twice. Jumping ahead strands the rest.

## Why a repair pays nobody
The first design had a repair move the cursor *past* every entry that came back, and itself carry out those not yet
credited. That makes the repair a second way to mint and pay: on the admin's word alone, outside the caps, with its own
rules for skips and debts, and with every outstanding transfer in one transaction.

What was built pays nobody. It rewinds each cursor to the last true prefix, marks the numbers beyond it that must have no
effect, voids forged debts, checks the backing, and raises the epoch. What is still due goes through `deliver`, signed
anew and under the caps. A wrong plan can make a transfer late, or let one through twice within the caps, but it cannot
name a recipient. And it can be undone by the next (`TestAPlanUndoesAWrongRepair`). The first design was not built, so
there are no figures to compare. The price of this one is a bit for each void entry, and delivering those entries again.

A call holds 400 words of 256 marks and 250 debts. A full one measured 55,012 bytes and at most 12.5M gas
(`TestALargePlanIsSplit`). A larger plan is split so that planning again after any part gives exactly the remaining
parts. So all are scheduled under one timelock, and an interrupted command needs no memory.

## One core for the planner and the audit
"Sound" is defined as "the planner would change nothing, and no backing is missing". Two separate definitions could
leave a bridge that the audit rejects and no repair mends, and `resume` depends on the audit. The independent checks are
elsewhere: the monitor, the lab's checker, and the tests here, which judge by token events alone.

## Matching
A reorg rewrites a deposit's deadline and a refund's deposit number, so entries are matched by kind, sender, recipient
and amount, as a multiset. What was consumed on the true history is matched by number first. Of equal strays, a
credited one counts as the true one before a skipped or parked one, whose refund or debt can still be cancelled.
A refund that was paid, and whose skip a reorg of Brindle then undid, settles its *deposit*.

Matching the whole history as one multiset is wrong. Remittances repeat: the same people, the same sum, each month. A mint
that a repair wrote off would match next month's deposit, and the next repair would void it. So each repair call carries its
*basis*: both outboxes and both inboxes, as the plan found them. Nothing that had been consumed by then is matched with an entry
that was sent afterwards. One executed call says so for both directions, and needs no partner, resume or clock
([recovery-1](bugs/recovery-1.md)). After a resume, an incident is matched only against what its repair counted as settled.

## What the random histories found
`TestRandomHistories` plays three incidents in a row on the shipped bytecode: mixed batches, forged skips and debts,
replays, reorgs that renumber and drop, and reorgs that overtake a repair. It found two mistakes before the code landed.

| Seed | Mistake | Guard |
| --- | --- | --- |
| 2 | A burn has no deadline. So when a dropped burn was sent again, the lane got the very hash under which the orphan had been paid, and the written-off payout looked regular. | `TestAWrittenOffPayoutDoesNotSettleALaterOne` |
| 432 | A parked refund was rightly voided, a reorg then undid the mint that it duplicated, and the voided debt was taken to have settled the deposit. The plan now restores it. | `TestAVoidedDebtSettlesNothing` |

After both fixes 1,500 histories pass (`go test ./internal/tools/repair -run Random -histories 1500`). Hiding each log in turn
showed a third: the last delivery before a repair could be missing unnoticed, until the replay checked the repair's `found`.

The oracle can fail. With one rule of the planner removed at a time, this many of the 40 default seeds fail: forged
refunds are void, 21; a paid refund settles its deposit, 8; an incident covers only what its repair settled, 24; a `Voided`
entry was not carried out, 40; stale marks are cleared, 3; forged debts are voided, 19.

## The drills
`TestDrill…` run the [runbook](../docs/runbooks/recovery.md) with the real commands, at 5 + 5 transfers a second that never
stop, and a thief that never gives up. Over three runs each, 242 to 260 transfers ended exactly once around a theft, and
151 to 197 around a reorg of 10 blocks. With matching by content removed, the Ashgrove drill reports the second endings.

One earlier run failed on the test's own mistake. It excused a delivery whose source was gone only if the sender had filled
its nonce. But the transfer in question followed its sender's previous one by 50 ms, and one that waits behind a dropped
nonce can be refused by the pause instead. The test now asks for an orphaned receipt.

## Not done
- If a transfer was truly skipped or parked, and a thief then credits a copy, the copy is the loss and the refund or debt
  stands. Cancelling that instead would be cheaper, but would take money from a true transfer on account of a forged one.

[audit-at-any-age](audit-at-any-age.md) says how the planner does all this without reading the whole history.

## The admin's commands
Each is a goal, compared with the ledgers on every run; there is no file of pending operations to lose or to go stale.
Changes execute on Ashgrove first, and only when both notices are ready. The two signer sets then differ for one of
Brindle's blocks, where the other order would make it one of Ashgrove's. `resume` waits until the repair is final,
because a reorg could put the repair before the payment that restores the backing: the repair would fail, and the resume
would not.

## What a rotation costs
With a bare quorum, 12 s blocks on Ashgrove, reorgs on Brindle and 10 + 10 transfers a second, a rotation took 27 s from
notice to execution, and the signer was ready 1 s later. Nothing was stranded. Mint p99 stayed at 1.0 s, but release p99
was 23.0 s: one Ashgrove block late. The likely cause, which was not traced, is that deliveries waiting in the pool carry the old
key's signature, and fail if the change comes before them in their block.
