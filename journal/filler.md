# The filler

**The problem.** A deposit of 12.50 dollars took 97 s, nearly all of it confirmations. The contracts let anyone pay early and take the mint, and they take a fill of anything.
So a program has to decide what to pay, within a second of a block, and never lose more than its operator has allowed, also through crashes and reorgs of both ledgers.

## What counts as at risk

| Option | Verdict |
| --- | --- |
| What was paid for deposits that are not final | It needs Ashgrove to judge each fill, and a final deposit can still expire in a pause. The limit would then not bound the loss |
| The capital less the balance | It needs no records, but a top-up changes it, and it knows no senders |
| **Everything paid and not repaid** (chosen) | It is a function of Brindle alone. A dropped deposit needs no rule, since its record simply stays open. It ties up one more block of deposits |

The figure has two parts. The *book* is read from Brindle's logs up to a settled block. To that are added the lots of every transaction that was signed with a later nonce, whether it was replaced, refused or orphaned.
A running filler reads its own fills back by the same code as a restarted one, so recovery is not a rare path.

A loss counts for a week. For ever would need someone to write it off, and 26 hours would let an attacker take the limit every day.

## No disk

**Finding the open fills.** `Filled` has no sender, amount or link to earlier fills. Reading a week of them is 30 million logs at 50 a second (estimated). A file would be a second path, which a wiped disk still has to do without.
So each call of `fill` ends in a *bookmark* of under 128 bytes, with up to 16 spans of blocks that hold everything open. A restart searches back for its newest fill and reads those spans.
Only a filler that has been idle searches the whole week, in about 300 empty queries where blocks take a second.

**Transactions in a mempool.**

| Option | Verdict |
| --- | --- |
| One transaction at a time, which its successor replaces | One block of 570 wallets' deposits is two or three transactions, by bytes and by gas. Each would cost a block of Brindle |
| Ask the nodes for the pending nonce | Mempools differ, and a reorg brings transactions back |
| **Sign only within 16 nonces of the settled one, and use up 16 at the start** (chosen) | It costs 336,000 gas and 3 to 5 s for each start, and rests on no mempool |

## The number that guards a late fill

The Minter passes a lot over once the lane has delivered the number that the filler gives. With the lot's own number, a reorg can move the lot down, and a late fill then follows its mint.
The filler gives the first number that is not final. A fill therefore dies with the next delivery, and is planned again. That also made waiting fills so harmless that the simulation had to stop deliveries to test them.

## Time

The floor is half of Ashgrove's block and one of Brindle's at the median, 7 s, and 12.9 s at p99. For 570 separate deposits, on four busy cores, the filler took 0.39 s from the head to the last send:

| Step | Seconds |
| --- | --: |
| The Vault's status, and 1,140 logs | 0.17 |
| Who has filled, and who is refused | 0.03 |
| The nodes' estimates of gas | 0.16 |
| Signing and sending | 0.03 |

In `fast-wallets` that gave 7.9 s and 14.1 s, so most fills missed Brindle's first block. There the lab also needs time to build Ashgrove's block, 0.24 s in the light network, and for a second validator to import it.
`fast`, whose deposits come in a gateway's lots of 96, gave 7.7 s and 13.6 s for 84,900 of them.
A formula in place of the estimates would save 0.16 s. It was not built, because a fill's gas depends on the token, the fork, new holders and a rollup's price of data.
In that run, two competing fillers spent 41,600 gas a deposit between them. A lone fill of 100 separate deposits costs 37,600 each, without new holders.

## What the simulation found

Seeds 200,000 to 209,999 pass. No seed found a fault in the filler within the bridge's assumptions. These did show:
- **A staged case:** a lot that it had filled itself was counted as passed over, if its tokens were then too few to fill it again.
- **By reading:** under a finality tag 32 blocks become final at once, which looked like a stall. The filler now goes first by what it saw itself.
- **Two seeds in about 1,000 failed for a fault of the judge.** A too-deep reorg dropped a delivered deposit, a repair let its mint stand, and the deposit then came back and was filled. The bridge mints that deposit again with or without a filler.
  The judge had excused any second mint after such a reorg. It now excuses only the deposits that the repair paid for, by a fill or a mint.
- **A limit, in seed 201,220.** A reorg as deep as the lane waits can move a lot below the number that was final, so a delayed fill pays a recipient who has been minted. The filler loses that, within its limit.
  A lower number would make every fill race the delivery that is due in the same block. The judge allows this only for a fill that was signed before such a reorg.
- **The first faults were too kind.** A search for twelve planted bugs had not ended after nine minutes. With a story that stops deliveries and tightens the limit, 100 seeds found eleven. The missing fence needed a staged case.
  Nine are kept. The others ignored a pause of the Vault, took the head as settled, and believed one node.

## Not built

- A price feed. `coin_price` is a setting.
