# Two recorded runs

An independent test ran 31 unchanged processes of 04dd7b2a on four cores, with a proxy on every link. It recorded the command line, the SDK, bare transactions, two API replicas, a stream, five webhook receivers and two gateways on PostgreSQL.
Its checker decoded the ledgers' logs itself. The load was under ten orders a second.

## Kills, lag, reorgs and stalls

There were 5,034 orders in 570 s, with 35 kills and restarts, 18 lags of 5 to 40 s, 63 allowed reorgs, of which 7 went to shorter branches, and stalls of 190 s and 150 s with a catch-up.

| Checked | Count | Wrong |
| --- | --- | --- |
| Answers and webhook requests, for `held` or "needs a repair" | 50,770 | 0 |
| Reserves, for `unmatched` | 2,088 | 0 |
| `statement --check`, for `MISMATCH` | 557, of which 231 could not tell, nearly all in the stalls | 0 |
| Figures of final statements, against the tokens' events | 3,161 of the API, 5,882 of the gateway | 0 |
| Events at the receivers and the stream: every true one, and no false one | 108,833 | 0 |

The checker was written for 530cbd75, and first failed 86 cases. It was corrected for two documented changes: a transaction keeps its confirmations after a shorter branch, and a cancelled order stays `queued` until it expires.
A second reader found that both match the manuals and weaken no check of money. The ends of 31 such orders were not seen.

## Tight caps

There were 7,173 orders in 1,080 s under daily caps of 2,000,000, with 58 faults of signers, of which 24 were lies, 28 of coordinators, and 39 reorgs. Only four claims and four expiries occurred.
The caps, shares, claims and deadlines agreed with the test's own model of [caps.md](../docs/caps.md). One answer was wrong: [health-1](bugs/health-1.md). The bounds of 26 and 52 hours were not tested,
and the checks of P5 and of `degraded` were off.

## Two runs with old data, lying signers and stalls, at 40646c91

An independent test played two networks of 31 processes on four cores, with a proxy on every link, at six orders a second. They had 6,571 orders, 144 faults, 107 allowed reorgs, and stalls of 90 to 130 s with a catch-up.
The second added lying signers, old copies of services' data, a retention of a minute and faults of the gateway's database.

Nothing was paid twice, no event was lost, no honest signer halted and the monitor never paused. The first run held all 408,698 checks. The second found [abacus-2](bugs/abacus-2.md), and one false `stalled` that led to [abacus-3](bugs/abacus-3.md).
It also flagged a list that timed out and two open requests, probably through the harness, and its author loosened two checks after it.
Two more runs stepped the ledgers' clocks through 45 and 67 hours. Caps, deadlines, quotes and the audit held, but neither reached a claim of room.

## The second of those again, at c918b04a

Another independent test played it with a new seed and the same checker: 4,066 orders, 85 faults with 13 lying signers and a stall of 130 s, and 62 reorgs. **All 425,340 checks held.** Every wait of over 30 s overlapped the stall.
It has no too-deep reorg, repair or loss of the gateway's database, and the fixes of [auditor-1](bugs/auditor-1.md) to [auditor-3b](bugs/auditor-3b.md) came after it.

Two things were not traced. Around the faults, 37 of 441 sightings of a payment over 20 s old had no reason. After the stall, a new leader of the gateway took 25 s to make its first instant payment.
Neither loosened check excused anything in this run, and neither can hide a second payment.
