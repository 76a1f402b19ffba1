# Checks that changed with routes, fills and rows

This is a second reading of the Go tests, and of the lab's checker, load, simulations and outside check, from 3b3b7a90 to da3be334. A script hid the lines that differ only in qualifiers or in the words route, leg and queue, and the rest was read.
Only the tests that were mended here were run.

| Check | Verdict |
| --- | --- |
| Good payments among 600 that hang the screening hook | **Weaker.** The hook in the new test never hangs. The manual of 47ddc915 promised lone requests at up to 200 a second. The old workload is back as an expected failure, and [queue-2](bugs/queue-2.md) is open |
| [dock-1c](bugs/dock-1c.md) | Fixed, since its test passes with the same fault. The price was queue-2 |
| [open-1b](bugs/open-1b.md) | **The test had moved to the new ends only.** It is an expected failure on the old ends again, and the bug is open |
| [warder-7](bugs/warder-7.md) | Its test is stricter. Its remainders are wrong answers, and are open as [warder-7b](bugs/warder-7b.md) |
| Payrolls under `withoutRows` | Three concern rules that only the old ends need. **The test of the caps had lost the new ends,** and now runs on both |
| A signer's record in a takeover | **Deleted,** and restored. The test of two signers in one folder has an equal successor |
| A webhook whose events were pruned | **Half of it was deleted,** and is restored in `notify` |
| `TestEveryMissingLogIsCaught` | **It no longer demands every kind of event.** Lots and parcels now have a test. A missing `Repaid` or `NotRepaid` is not caught, so one node that omits it can make a repaid deposit look minted. Two of nine `Offered` logs were not missed either. [Both have since been traced](bugs/late-fill-1.md#logs-that-a-node-omits) |
| The filler's judge, on a deposit that returns after a repair | Stricter for mints. It also allows a fill of such a deposit, which is right, since the repair has paid for the first |
| That judge, on a fill after a too-deep reorg | The case is beyond the fault model, and counts toward the filler's limit. **It was too wide,** since it excused every later fill of the payment. It now excuses only the calldata that was signed before the reorg |
| `instant_only` in the lab's load, the outside check and the test of the float | As strict, since it selects the old behaviour. But the new default is then tested only in the gateway's own tests and simulation, and not on a network |
| The gateway's simulation | A too-deep reorg excuses only its own route. A key is tried on another route only in stories without a loss of data |
| The checker's route prefix in IDs | Right. The ID is still compared whole |
| A frozen replica that holds the lock | Right. Accepting takes no lock now, so the test uses a write that does |
| A dropped receipt, webhooks added at the start, a process for each route, and the lab's refusal of fills | Deleted with what they tested |
| The monitor's first alert on a network | Slightly weaker. It now skips alerts that are no incident |
| gatewaysim-9 and gatewaysim-10 | Stricter. Each goes on to the recovery or the settlement |
| The simulations' seeds | The ranges are the same or wider. The gateway's stories draw more, so an old seed no longer plays the same history |
