# A review of planning by cost

All figures are from `lab/sim` or from stepped tests. None is from real processes.

## Four faults

| Fault | Before | Change | After |
| --- | --- | --- | --- |
| Where a token forgets an empty holder, recipients can empty their accounts before each batch and refill them before each simulation | Nothing was minted in 96 s, and 190 batches ran out of gas | After a batch of mints runs out, prices are ignored for a minute | A p99 of 10 s, and 6 ran out |
| Under Amsterdam, true prices shrank batches of new holders to 130, which the Slot rations if the checkpoint size is 490 | A p99 at peak of 37 s, or 58 s | No mint is priced above `gas_per_entry`. Higher costs are learned from batches, which may then grow | 13 s, and 4 reverts |
| A node's absurd price stayed with its entries after the lie | 30 mints in a batch, so every one was short | The same | Over 430 |
| Holding light traffic made releases late after restarts | See below | Releases are held only if 512 arrive for each block | Peak still takes 2 deliveries and 2.4M gas |

A stranger who keeps up the first holds a bridge on version 1's token or Circle's to about 445 mints a block. The test empties the accounts by writing to the state.

These are the histories of [coordinator-104](bugs/coordinator-104.md), with restarts every 17, 19, 23, 26, 29 or 31 s, and the first large burn at 28, 30, 34, 39, 42, 45, 47 or 49 s.

| Of 48 histories | Smaller releases late, and the worst p99 | A large one late, and the worst wait |
| --- | --- | --- |
| Before timing | 2, 30 s | 29, 57 s |
| All traffic held | 31, 42 s | 19, 97 s |
| **Only heavy traffic held** | 4, 33 s | 2, 35 s |
| Light traffic held too, while a cap leaves something out | 12, 36 s | 9, 58 s |
| Light traffic sent even as a block falls due, unless a cap leaves something out | 4, 33 s | 3, 32 s |

Two of the four were wholly on time before timing. With 50 more releases a second, so that they are held, 24 histories had the smaller ones late in none after the start, against 4 before timing,
and a large one late in 3, against 10. One of those three had been on time.

## What held, and one limit

Peak keeps P5 with checkpoint sizes of 490 and 360, new holders and unlisted coordinators. No table exceeds 4,096 rows.

A transaction that cannot hold a full delivery is rationed. With 100 mints a second to new holders, in blocks of 6,000,000 gas or at 150 gwei under geth's cap, the longest wait was 13 s at a size of 256.
At 490 it was 37 s and growing, against 15 s before the Slot. A takeover gets 256 unless its plan says otherwise, and the runbook now warns against that.

## The replaced tests

- The rival that wins every block had to win 100, and then only 30. That count only shows that it attacked. It must now also have come first in 100 blocks, each won or refused by the Slot. The bounds on the waits never changed.
- The tests of coordinator-89 and coordinator-94 minted to one holder. Their replacements are harder, so both stay fixed. Their files say what new holders still suffer.
- The planted standby that any progress satisfies is found by a staged test, with the same oracle. The random histories no longer reach it.
- The test of a missed slot has its first assertion back. The large release went in the late block only while light traffic was held.
