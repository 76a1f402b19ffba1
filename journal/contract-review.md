# A hostile review of the contracts

The contracts were read line by line against the five promises, apart from their writing, looking
for theft, double payment, a way round the caps, a frozen lane, relayer mischief and role overreach. Each finding has a
test. The review found no way for fewer than three keys to move money, and none for three to consume more than the caps.

## Fixed

**A threshold of two was accepted.** The check asked for a majority of at least two, so 2 of 3 passed. That is the very
set that an operator reaches for after dropping two stolen keys from five, and under it P4 is false. The least
threshold is now three (1b07a05; `testTheThresholdIsAMajorityOfAtLeastThree`).

## Accepted

The tests are in `contracts/test/AcceptedRisks.t.sol`. The first four cost time and never money.

| Finding | How far it goes | Why it stays |
| --- | --- | --- |
| A hog can spend the Minter's slot on a backlog. While a lane is behind, resubmitting its old checkpoint is progress, so the least a delivery does is one entry, not one checkpoint. | 400 deposits of 250,000 in one checkpoint gave a hog 64 slots in a row, with room for remittances all the while. It lasts as long as the backlog does. | The inbox cannot know that a newer checkpoint exists. The hog needs a backlog and must win every block: one honest delivery brings the other lanes up to date. |
| A rival who clears a lane's backlog voids a batch that left that lane out. | One `LaneLeftShort`, each time a lane catches up. | If a lane that has caught up could be left out, any lane could be starved. The coordinator plans again. |
| Lanes are served in order from shared caps, so small transfers can starve large ones. | At the lowest cap allowed, 277,778, one unit a day holds up a transfer of 250,000 for good. Even its refund needs room. | Remittances come first on purpose. Keep 90% of each cap above the other lanes' traffic plus 250,000. |
| Three keys can mark a lane behind for ever without moving it, by signing a huge count while it is capped. | Coordinators may leave that lane out until a repair, which clears the mark. No event shows it, but `due` exceeds the source's count. | Three keys can stop a lane outright. |
| A debt spends the cap when it is parked, not when it is paid. | Three days' debts, more than a day's cap, were collected in one call. | Counting twice would let old debts block new payouts. A thief needs the issuer to block and then unblock it, and the monitor to miss days of forgeries; a repair voids the debts. |
| A relayer can hold a signed order until its owner has sent it another way, and then send it too. | Two transfers, both to the owner's recipient. | Marking the `ref` of every plain burn would cost a storage write. Sign short validities, and retry with the same order. |
| The timelock gives notice, but no way out. The admin can pause while a change of signers waits, and dismiss the monitors at once. | A stolen admin key is a stolen bridge, one timelock later. A lost one makes the next pause permanent. | A pause that let burns out would let a thief out too, and a monitor gone wrong must be removable. The admin has to be a multisig. |

## Repair

A repair pays nobody: it rewinds the cursors, marks numbers void and raises the epoch, and the rest is delivered as
usual. That is enough for every case tried.

| Case | What the plan does | Test |
| --- | --- | --- |
| Forged mint or payout | rewinds past it; the loss is paid into the vault | `ThreeStolenKeysTest` |
| Forged skip | voids its refund at the Vault, unless already paid | the same |
| Forged debt | voids what is still unpaid of it | the same |
| Genuine entry delivered out of turn | voids its true number | the same |
| Theft after a repair | the same again | the same |
| Too-deep reorg on Ashgrove | voids the deposits that came back, and the refunds of those that did not | `DeepReorgTest.testOnAshgrove` |
| Too-deep reorg on Brindle | voids a deposit whose orphaned refund was paid | `DeepReorgTest.testOnBrindle` |

The contracts cannot check a plan, so its maker has duties:
1. Wait until both pauses are final. Marks go by number, and a reorg renumbers.
2. Match by kind, sender, recipient and amount, each delivery to one entry at most. A reorg restamps a deposit's
   deadline and renumbers the deposit that a refund names.
3. Count an entry that was `Voided` as not carried out, whatever it held: a thief can put a genuine one on a void number.
4. Rewrite old marks beyond the new cursor (`testASecondRepairMustClearMarksThatNoLongerHold`).
5. Repair the Vault even if only the Minter was robbed, and before resuming either. Only the Vault checks the backing.

## Tried without result
- Withholding gas to force a parking or a skip: the token always gets the same gas, and the Minter catches nothing.
- Replaying signatures across ledgers, deployments, epochs and message types; repeating or padding them.
- Changing or replaying a relayed order, or taking its authorization straight to the token.
- Bursts on either side of an hour's edge, after a change of cap, or by way of skips and debts.
- Hiding forged entries in the overlap of a batch: they are neither settled nor logged.

## What the second version changed
Two rows were bugs. Paying a debt now spends the caps too ([contracts-5](bugs/contracts-5.md)), and a plain transfer uses up its reference
([contracts-7](bugs/contracts-7.md)).
The rows above about a lane that is "behind" describe the first version. That mark is gone ([height-and-lane-checkpoints](height-and-lane-checkpoints.md)), and with it the
batch that a rival could void and the lane that three keys could mark. A hog can still spend the Minter's blocks on a checkpoint that a cap is holding back, until a lane is announced ([contracts-8](bugs/contracts-8.md)). The timelock now
has a guardian ([guardian-and-successor](guardian-and-successor.md)). [overload-and-fees](overload-and-fees.md) says why using up the caps is priced and not prevented.

## A second reading of the second version
The second version was attacked in the same way, and SECURITY.md and the interfaces were checked against it. Again, fewer than three
keys move nothing, three keys consume no more than the caps, and no single role gets past the guardian or the timelock.

**Fixed: a reorg could pay a reference twice.** To save a storage write, an authorization changed its owner's sequence only after the
owner's first batch, and only that batch looked up the marks. Suppose that a relayer holds an authorization, the owner's first batch
makes it void, and a second batch pays its reference. A reorg that put the authorization ahead of both batches left the second batch's
sequence valid. Every authorization now changes the sequence. By the price of storage, that adds about 22,000 gas to an owner's first
authorization and 5,000 to later ones, and it saves a first batch 2,100 for each transfer. Looking up the marks in every batch would
also have worked, at 2,100 for each transfer of every batch.

These findings stay, and their tests are in `AcceptedRisks.t.sol`:

| Finding | How far it goes | Why it stays |
| --- | --- | --- |
| Whoever wins every block of the Minter can deliver one lane's checkpoints and leave the other lanes out. | It lasts while that lane has a checkpoint for every block, which takes a backlog or about 490 deposits a second. Deposits that wait past their deadline are refunded. | A lane checkpoint says nothing of the other lanes. One honest delivery brings them up to date. |
| The admin together with three signers needs no timelock to steal. | It dismisses the monitors, resumes, and takes the daily caps every day. | Letting the guardian pause would not help while the admin can resume, and a faulty monitor must be removable at once. |
| `close` accepts any contract that names the right predecessor and token, even a Minter in place of a Vault. | The backing would be lost, if the guardian let it pass and a quorum endorsed the handover. | The next version's code is unknown, and any check that it answers itself can be faked. |
| A nomination of an admin never lapses. | The nominee can become the admin a year later. | It has passed the timelock, it shows in the status, and the admin or the guardian can cancel it. |

These were tried without result: a successor of a successor, with a debt from the first Vault; closing again between an endorsement
and the handover; changes to a waiting or retired end; reentering through ERC-1271, which is a static call, or through the fee recipient;
a batch's buffer and the void marks at the edges of a chunk or a word; and a stolen admin's attempts to withdraw or outlast its replacement.

A later reading of the guardian, the successor and the live settings found nothing either. `testNoOrderOfAThiefsCallsTakesTheOtherRole`
plays random calls by a thief who has one role and three signers' keys.

## A reading of dense runs, parts and combined payouts
Five later changes were attacked in the same way: short entries, `deliverPart`, one payout for each recipient, the cheaper batch writer, and
the additions for finality tags and missing logs. The attackers were a coordinator with true signatures, a hostile recipient or token, two
stolen keys and three. Again, fewer than three keys move nothing, and three consume no more than the caps.

**Fixed: combining payouts could strand them.** When the token refused a recipient's sum, the first entry became a debt without being offered
by itself. With a token that limits one transfer to 2, five payouts of 1 paid 2 and left a debt of 3, which `payDebt` could never collect
(the test at b53f814). The submitter chooses which entries share a delivery, so it also chose whether that happened. No dollar that we test
has such a limit, but `IVault` does not forbid one, and the same payouts had gone through before they were combined.

The entry is now offered by itself before it becomes a debt (d22a70e; `testATokenThatLimitsOneTransferStillPaysEveryEntry`). That costs every
payout 33 gas. The other choice was to forbid such tokens in `IVault`, but a deployment cannot detect a limit that the issuer adds later.
The second attempt is made only for a recipient who has another entry in the delivery, and that other entry needs no new storage, so
the costliest checkpoint is still one of debts to distinct creditors: 14.8 million gas for 360 with USDC.

**Fixed: the invariants did not reach the new code.** They never wrote a short entry, never called `deliverPart`, and ignored `Delivered`'s mask.
Now most entries that may be short are written so, a third of the Vault's deliveries are parts, and the books check the mask and each creditor's
count of payments. Five new planted bugs show that these checks can fail.

These findings stay:

| Finding | How far it goes | Why it stays |
| --- | --- | --- |
| With a token that calls its recipients, a recipient can burn the payout gas twice for each of its entries. | A checkpoint of 100 such entries needs more than one transaction (`testACheckpointOfRecipientsThatBurnAllGasIsDeliveredInParts`). | It is delivered in parts, and the recipient pays a fee for each entry. USDC calls nobody. |
| `payDebt` pays a whole debt in one transfer. | Debts that built up while a recipient was blocked could together exceed a token's limit, and would wait until the issuer raised it. | A creditor's record counts whole payments, which is how a client knows that its transfer was paid. |
| A Vault reads its predecessor's debts with `debtOf`. | It cannot succeed a Vault that lacks that function. | No such Vault can hand over: the first version has no handover, and no version between them was released. Later Vaults must keep `debtOf`. |

These were tried without result:
- Writing a run in another way. Only the expanded entries are hashed, so a short entry that copies its sender or deadline from a forged
  overlap fails the hash. A short entry cannot come first or be cut off.
- Leaving a sum in transient storage for a later delivery in the same transaction, by way of a limit, a cap, a void mark or a refusal. Only
  the entries that will be settled are added up, and each settlement takes its own amount off.
- Choosing a recipient whose transient slot is the mask's or the reentrancy guard's. Both are larger than any address.
- Withholding gas from the second attempt, which has the same check as the first, and reentering through `deliverPart`.
- Passing the caps with many parts in one block, or with three lanes that are admitted before any is settled. Each lane spends before the next reads its room.
- Slipping an amount of zero, or one of another lane, past the batch writer's shortcut. The minimum is never zero, and a run's bounds are its lane's.
