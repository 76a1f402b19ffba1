# The gateway's last fixes, tried by someone who did not write them

This used the real programs for 34 minutes, on a light network with two routes and one replica on SQLite, at load averages of 50 to 220. Each case ran once.

| Tried | Seen |
| --- | --- |
| [Refusals](bugs/open-5c.md) by HTTP, in a batch, by the SDK and by a payroll | They take about 3 s, and 12 s for a large amount. The first is never a `repeat`, and a batch's other rows go at once |
| The same across a kill, with Brindle frozen for 147 s, and with no gas | The key stays pending, also on Cedar or with another body, and is then refused. Cedar's own refusals are not delayed. A payroll named a wrong cause: [pending-1](bugs/pending-1.md) |
| Public orders, as the web app sends them, with Brindle frozen | They are taken at once. No browser was used |
| [A paid or refused key on Cedar](bugs/lost-key-1.md), after four restores | 503, and after the recovery a conflict or the old refusal. The file itself gave each restore away, so the ledgers' proofs were only read. That found a hole, which the entry has |
| [Two good payments among 598](bugs/queue-2.md) on which the hook hangs | They left the queue after 10 and 12 s |
| [A failed order](bugs/doubt-4.md), and a reorg of 40 blocks | It is in doubt, and listed |
| [A dropped burn](bugs/old-terms-b.md), with a cut of one gwei before the pause | After the resume the fee is one wei, and a call with the old fee reverts |
| [A replaced order](bugs/gatewaysim-12.md) in a copy's batch, after its fix | It fails again, and its replacement keeps its transfer |
| One text on two routes | **It is paid twice:** [two-routes-3](bugs/two-routes-3.md) |
| Payouts with texts beside a frozen Brindle | They held up instant payments: [two-routes-2](bugs/two-routes-2.md) |

[clock-1](bugs/clock-1.md) was not tried, since SQLite has no clock of its own. Nor were PostgreSQL and several replicas.

## A caller that follows the manual of 47ddc915

By reading, its clients repeat a row's 503, so they get the refusal, though each such row holds up their later parts. A program of its own must repeat a batch's row that has 503, as the changelog says.
It must also take a new key after a refusal, where that manual had it correct the request.

## The outside judge's excuse of `refusal_pending`

It was **too wide,** by reading. It hid no wrong payment, but it excused any such answer, with or without a fault.
Only the client's 100 attempts bounded that, which is about ten minutes. Nothing demanded that a key which was pending is refused in the end.
It now has the bound that a cancellation has in `awaitsBrindle`, counted from the key's first such request, and `pendingRefusalsAreGiven` demands the refusal. A play of `gateway` with 22 pending keys kept both.
