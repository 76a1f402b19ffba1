# Trying fast deposits

Somebody who had not written them used fast deposits for 31 minutes, from the manuals. The network was the light demo, with two routes and 3 s blocks on Ashgrove. It had the lab's two fillers, and a third that was set up by `init`, with the default policy and three URLs for each ledger.

| Tried | Result |
| --- | --- |
| The commands, Go, the SDK, batches of 200 and 300, signed orders, payrolls, the gateway and the web app | Each recipient that was checked got the amount less the fee, and a row's got its whole amount. A fee over 1% was refused |
| The default policy | 900 dollars were filled 1 s after their block, 2,000 after 10 s, and 6,000 not at all |
| One URL of three that changed recipients, amounts or receipts | It paid the true recipients |
| A filler that was killed, with fills open or with losses | It was filling again after about 6 s, with the same sums at risk and lost |
| A pause, a spent cap, a stalled coordinator, a refused filler and `max_at_risk` | It filled nothing beyond them, and `/readyz` named the first four |
| 60 deposits, while one of three fillers was killed and another frozen | All were spendable within 4.5 s. The median transaction took 223,000 gas if it filled anything, and 60,000 if it had lost its race |
| Reorgs that dropped or reordered filled deposits, also under a payroll and a killed gateway | The commands and the gateway sent the same lots again, and the fillers were repaid |
| The same in the web app, with Fast then switched off | **The recipient was paid twice:** [refill-speed-2](bugs/refill-speed-2.md) |
| A reorg of 15 blocks, a repair, and retries of all five deposits in it | Nobody was paid twice, and the audit was then sound |
| Instant payments beyond the float, with the gateway killed at 9.5 s | Each was paid once, and those that waited went as deposits |
| Quotes | **Some waits were wrong:** [fast-quote-1](bugs/fast-quote-1.md) |
| Streams, webhooks, the explorer and statements | They showed the fills, **except in a gateway's statement:** [fill-lines-1](bugs/fill-lines-1.md) |

The monitor raised no false alarm. The manual's first command named a chain that `init` does not know, a fast payroll did not show its fees before it asked, and the web app blamed the recipient when the filler was refused. Those are mended.

## What was left

- `references` and `cancel` have only a reference, and a fill is found by its order. So they call a dropped deposit's reference unused or cancelled although a filler has paid its recipient: [refill-speed-4](bugs/refill-speed-4.md).
- A quote does not notice a stalled route, in which fillers stop.
- The status of a deposit that repaid its filler and was then dropped by a too-deep reorg says that sending it again repays the filler. The clients refuse to send it after the repair. That sentence now says that it holds only if no delivery has repaid the filler yet.
- An instant payment becomes a deposit even if the treasury has no dollars for one. It then waits for dollars, and not for the float.

## The simulation's judge

After a too-deep reorg, it excused a second credit by any fill that had been signed before, even of a deposit below the fork. Such a deposit keeps its number, so its guard holds. The judge now excuses only deposits that the reorg reached, or that were in no block.
Seeds 1 to 10,000 then passed, in 41 minutes on two workers of a busy machine. A seed takes about 0.44 s of CPU.

## The scenarios, unchanged

| Scenario | Commit | Cores | Median | p99 | Limit of 15 s |
| --- | --- | --- | --: | --: | --- |
| `fast` | 5019df0c | 14, shared with the next row and with other tests | 7.95 s | 14.11 s | met |
| `fast-wallets` | 5019df0c | the same | 8.50 s | 15.03 s | **missed** |
| `fast-wallets` | edc43804 | 18 of its own | 7.95 s | 14.73 s | met |

In the run that missed, ordinary mints were slow too, with a p99 of 3.5 s against 2.0 s on cores of its own. So the crowding is the likely cause. The filler did not change between the two.
The last p99 is 0.6 s above that of an earlier commit, which has not been traced.
