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
