# The scripts of earlier faults, run again

Each script shows one fault that an independent test once found, on the real programs. It exits 0 if the fault does not show, 1 if it does, and 2 if the script itself broke.
All ran once at **45098a67**, from one build, three at a time, on light networks and a machine with a load average near 50. No control was run. An exit of 0 shows one case, and not that its cause is gone.

No fault showed. Two scripts broke as they stand, each on a deliberate change, and their adapted copies pass.

| Scripts | Exit | Seen |
| --- | --- | --- |
| field-1 | 0 | Under the throttle the coordinator paid 0.00003 coin, at up to 0.029 gwei |
| field-3, with a pair and with a lone member | 0, 0 | The database has 85 of 85 acknowledged payments, and 32 of 32 |
| field-5, field-6, field-8, field-9, field-10 | 0 | |
| open-1, open-6 | 0 | The files are refused, and pay nothing |
| open-2, open-4 | 0 | Each payment is made once. The gateway refuses open-2's instant payments, and asks for a recovery in open-4 |
| open-3 | 0 | The look-up gets 410 `payment_unknown` |
| open-7, user-1, user-2 | 0 | |
| check-3, check-7 | 0 | |
| read-1 to read-7, read-9, read-10 | 0 | |
| read-8 | **2**, and 0 adapted | Its payroll names no payer, so no mint comes. The copy adds the column `payer` |
| world-1 to world-5 | 0 | |
| deliver-1 to deliver-7 | 0 | |
| gate-2 to gate-10 | 0 | |
| guard-1 to guard-4 | 0 | |
| ops-1, ops-2, ops-3, ops-5 | 0 | |
| govern-1 | 0 | |
| govern-2 | **2**, and 0 adapted | Its direct burn after the repair pays no fee, and reverts with `WrongFee`, since the repair [raises the fees](bugs/yard-1c.md). The copy pays that gwei, and the burn is released |
| pay-1 to pay-18, gate-1, govern-3, as adapted copies only | 0 | [one-payer.md](one-payer.md) has the adaptations. In pay-15 the file also names the earlier payer |

## Not run

| Scripts | Why |
| --- | --- |
| guard-5 to guard-9, ops-6, record-1 to record-3 | They belong to another test |
| stress-1 to stress-4 | They need heavy load, and the machine had no room |
| attest-1 to attest-8, gate-11, ops-4 | No time. Of these, attest-1, attest-2, attest-6, gate-11 and ops-4 did not exit 0 at 47ddc915 either, as their entries in bugs/ explain |

## Again, after the gateway's last fixes

Each ran once, one at a time, at a load of 45 to 100, with no control. The first two rows ran at 41c4f6d2, and the others at f0966e8e, which is before managed accounts and prices.

| Scripts | Exit |
| --- | --- |
| field-1, -5, -6 and -10, open-1, -2, -6 and -7, user-1 and -2 | 0 |
| pay-1, pay-3 to -7, pay-9 to -13, pay-16 to -18 | 0, as they stand |
| field-3, -8 and -9, open-3 and -4 | 0 |
| gate-2 to -10, guard-1 to -4, guard-7 to -9, ops-1 to -3, ops-5, world-1 to -5 | 0 |
| pay-2, pay-8, pay-14, pay-15 | 2, 1, 1 and 2 as they stand, and 0 adapted |
| gate-1, gate-11 | 0 adapted, and not run as they stand |
| attest-3, attest-4 | 0 |

| Script | The change | Why it is as strict |
| --- | --- | --- |
| pay-2, gate-1 | The instant payment with a text must be refused | The text must still be paid exactly once |
| pay-8 | The daily cap is 400,000 in place of 500,000 | A row now lives for 26 hours, so under the old cap no row would be refunded. Under this one each batch alone fits, both together do not, and the run locks nothing |
| pay-14 | The file has the column `direction` | Nothing else changed, and all 500 rows are sent |
| pay-15 | The column `earlier_payer` takes the place of the flag, and the first payer cancels the row that it hands over | The run is still interrupted and repeated, and now both balances must be exact too |
| gate-11 | It waits for 410 in place of 404, and repeats the reference under a new key | The old key is now answered without the ledger, so only a new one reaches the pruned logs |

ops-6 broke because the folder that it ran in was no git repository. Not run: stress-1 to -4, record-1 to -3 and guard-5, which need load; guard-6 and ops-4, which broke at 47ddc915 too; and the rest of attest, check, deliver, govern and read, for lack of time.

## Those that had been left out

Each ran once, as it stands, at 2fc12972, one at a time, at a load of 60 to 140, with no control. That commit is before the fixes of [two-routes-3](bugs/two-routes-3.md) and [refused-restored](bugs/refused-restored.md). No fault showed.

| Scripts | Exit | Seen |
| --- | --- | --- |
| record-1 to -3 | 0 | In record-2 the p99 from finality to release was 13 s |
| attest-5, -7 and -8, check-3, govern-1, guard-5, ops-6 | 0 | |
| read-1 to -5, deliver-1 to -3 | 0 | |
| ops-4 | **2** | It waits for a payment whose only record it has deleted, as [its entry](bugs/ops-4.md) explains. No adapted copy ran |
| guard-6 | **2** | It waits for a second replica to start, which [its entry](bugs/guard-6.md) has as refused. No adapted copy ran |

Not run again, for lack of time: read-6 to -10, deliver-4 to -7, check-7, govern-2 and -3, and attest-1, -2 and -6. The stress scripts need a quiet machine.
