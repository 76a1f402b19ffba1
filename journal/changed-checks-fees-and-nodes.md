# Checks that changed with the bounds on fees, `#one-node`, the monitor's default and the repair's fees

Nobody but their author has read these changes yet.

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
