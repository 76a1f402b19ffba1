# Checks that changed with the bounds on fees, `#one-node`, the monitor's default and the repair's fees

[A second reading](#a-second-reading) is at the end.

| Check | Change, and why |
| --- | --- |
| `TestANodeThatIsDownOrLagsIsNoHaltedSource` | **Reversed** for a node that is down or behind for minutes, by [unreachable-source](bugs/unreachable-source.md). Its successor requires no pause for a failure shorter than `max_head_age` |
| The delayed node of `TestAWindDownPausesNothing`, and the first half of `TestBlindMonitorPausesOnlyPastItsLimit` | **Less strict.** They set `max_unverified`, since the default now pauses there |
| The expected failures of attest-6, tips-5, deliver-3b and coordinator-112 | Each now checks the stated bound |
| The client's tests of an unknown hash or an old block through one proxy, `TestANodeThatIsCutOffIsNotBelieved`, the lab's lone nodes, and the release's | They declare `#one-node`, and so check what they did before. Two tests require "cannot tell" without it ([known-4](bugs/known-4.md)) |
| The drills in `lab/e2e`, and `lab/outside` | They repair with `--keep-fees`, because their users never ask what the fees are. The release's tests repair without it, and pay afterwards |
| Three tests of the admin that count a repair's calls | One more, for the fees ([yard-1c](bugs/yard-1c.md)) |

The scripts of earlier independent tests were run again on the real programs. Those of the signers, the deliveries and the admin that passed before still do: five, seven and three. Two of the last needed an adapted copy:

| Script | Adaptation |
| --- | --- |
| govern-2 | It burns by a direct call without a fee after a theft's repair, which now reverts with `WrongFee`. The copy repairs with `--keep-fees` |
| govern-3 | Its payroll now needs the columns `payer` and `direction` |

## A second reading

It is by someone who wrote none of the changes. It also covers those of [promise-1](bugs/promise-1.md), [promise-2](bugs/promise-2.md), [flake-1](bugs/flake-1.md) and [abacus-3b](bugs/abacus-3b.md).
The judges were read, and no story was played again.

| Check | As strict? |
| --- | --- |
| The monitor's reversed test | It checks the opposite promise, which docs/monitor.md now makes. On the real programs, a node that was down for 30 s beyond the limit paused nothing, and one that was down for 75 s did. A resume then held |
| The wind-down's delayed node, and the blind monitor | No, as the table says. Both still check their own subject, and the default has two tests of its own |
| The four former expected failures | Stricter: each fails on a result beyond its stated bound. That of attest-6 now also attempts more than the caps |
| The client's tests with `#one-node` | Yes. The old assertions stand under the declaration, and new ones cover its absence |
| `--keep-fees` in the drills and the stories | They check what they did. So only the admin's tests and the release's cover the default. A repair after a reorg on the real programs shut the dropped deposit out, until [old-terms](bugs/old-terms.md) |
| The counts of a repair's calls | Yes |
| `judge/webhooks.mjs` | Looser by the division that docs/webhooks.md describes. Every event of an untaken request must still be taken, so no loss passes. It asks for two attempts of the whole before a part, and not that both were refused |
| `judge/silence.mjs` | The old rule for `min_block` is unchanged. The new excuse needs a block that the replica may be holding back, the words "node_rate is spent", and a rate that the record shows to be spent. Those words are now narrower, so it is stricter for nodes that do not answer |
| `judge/node-rate.mjs` | Looser for a wiped replica: it counts a search for each statement, though the replica keeps the blocks that it has found. It is an upper bound, like the other costs. No failed record shows that it was needed |
| `index/backdated_test.go` | It forbids figures where the old one required guesses. It had no history with a gap, and so missed [untimed](bugs/untimed.md), which has a test now |
| `recovery/witness_test.go` | Yes. It only waits before it begins, and its assertion is the same |

Two more runs on the real programs found nothing:

- A gateway took 320 payments, and was killed four times. Its webhook's receiver skipped IDs that it had handled, refused 98 of 307 requests, and dropped some replies. Every payment's events came in order and to the end, and no ID had two bodies.
- Two of a coordinator's three nodes went down, and the third suggested 400 gwei. It tipped at most 31.25, and 0.001 again once the others were back.
