# The third review of the new ends

It covers every line of `git diff 0d1f20e5..4bcbd6cd -- contracts/src`, which the first two reviews had not seen. The reviewer wrote none of it, and looked for ways to take money, to stop a lane, or to choose an outcome by gas.
It found none. The bridge was then used on the real programs, from 12:34 to 13:07 UTC.

## Findings

| Finding | Weight | Outcome |
| --- | --- | --- |
| `depositOnward` gives back a surplus, so a call that overpays outlasts the fee's mark. The manual said that every call pays exactly | Low. No client calls it, and a parcel can be forwarded only for an hour | The manual and the interface now say so |
| `admin status` did not show the mark, so nothing told an operator why a fee of whole gwei was refused | Low | It shows it |
| The manual gave 26,000,000 gas for a deployment, which takes 34,000,000 | Low | Corrected |
| A quote rounds a fee of 3 gwei to "0 coin" | Cosmetic | Left |

**A miss.** This review took a mark that a reorg drops to be harmless. [The fourth](new-ends-fourth-review.md) showed that the next repair then repeats it. Its findings were seen after the reading and the differential tests here, and before this entry was written.
[The fix](bugs/fee-mark-1.md) is by this reviewer, so its three lines in `Settings.markFees` have had no second reading.

**Reasoned, and not tried.** Suppose that a reorg drops a handover from the ends of 47ddc915, and a delivered transfer to the successor. The repair runs on the old end, and raises its terms by a gwei.
If the bridge then moves to that same successor, it has no mark, and an admin who lowers the fee again lets the dropped transaction run. A newly deployed successor avoids that.

## Suspected, and sound

| Suspicion | Test | Runs |
| --- | --- | --: |
| A packed order is read at a wrong offset, or is burned and not queued | `review/PackedOrders.t.sol` compares `burnPacked` with one `burnOrder` for each order. It has rows over 255, amounts and times at each edge, numbers up to 2^32, and the widest `usedBefore` | 1,500 |
| Memory that `Mints` gave back spoils the next chunk, or a lot's hash is taken for a deadline | `review/MixedChunks.t.sol` delivers two chunks of plain and fast deposits, with fills, expiry, refusals and voids, and works out each entry apart | 300 |
| The window's shift carries into a flag, or a short balance passes | `redeemMany` against `Windows`, from any contents of a holder's slot. Not kept | 50,000 |
| A run of mints crosses a skipped entry | `TokenLoops.t.sol`, with another seed | 2,000 |
| Bytes after the payments hide a dead end, or invent one | `nextSuspect` against a plain loop, with random bytes after the end. Not kept | 5,000 |
| Too little gas for `ecrecover` passes an order over | `burnPacked` with every gas limit in steps of 7, under Prague's prices. The first call that succeeds makes every order. Not kept | |

The two tests that were kept take under a second each, at 16 and 8 runs. Five bugs were planted for them, three of those in assembly, which `scripts/mutate` cannot reach.
They caught four. The fifth took a lot's hash for a deadline, which is nearly always in the future until a move sets a horizon. Half of the runs now follow a move, and catch it. The 300 runs came before that change.

## On the real programs

Each network was light, with blocks of a second.

| Tried | Seen |
| --- | --- |
| This release on the ends of 47ddc915 | Fast deposits, fees in the token, `open-onward` and `close-deposits` were refused by name. A payroll had to name its payer |
| Moves from 47ddc915 and 530cbd75, by the runbook, with about two transfers a second | All 116 transfers of each arrived once, and the audit was sound. A burn that was signed for the old Minter was refused. In the second, the services were replaced only after the move, and caught up |
| A second move, while paused, to a successor whose `deploy` was killed and run again | Both marks and all rows carried over |
| A new bridge, by the manual | `doctor` verified it, and it carried packed burns in all three lanes |
| 65 signed orders with fees, submitted by two accounts at once, and again | 64 were made once, with their fees exact. An owner who lacked seven millionths was refused alone, and so was a changed fee |
| Three payers at once, with overlapping files of 251 rows | Each of the 291 recipients was paid exactly once |
| A filled deposit that a reorg dropped | It was refused at other speeds. At its own fee it repaid the filler |
| Four too-deep reorgs, one of them of Brindle | Each repair marked only the ledger that had lost transfers. The dropped call, when simulated, got `WrongFee`. Clients, the gateway and signed orders paid the mark. A second `repair` did nothing |
| The guardian cancels only the mark | `repair --check` failed, and `repair` scheduled the mark again before it executed anything |
| An onward burn, and a retired route | It arrived once. The retired route refused deposits and onward transfers by name |

Not tried: a move under real load, a reorg back over a repair, an issuer's token, Amsterdam outside `lab/gas`, and 100 orders a second from one sender.
