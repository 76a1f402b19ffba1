# A second reading of the changed checks: nodes and reading

When `ethrpc.Quorum` and `ethrpc.Behind` replaced the older wrappers ([answers.md](answers.md)), their tests went with them. Someone who had not written the change compared those of 9d57691 with today's.
The old tests of `ethrpc`'s voting, the client's of views and waits, and the changes to those of the monitor, the signer, the coordinator and the client's reading in `lab/e2e`, were read.
The deleted tests of signers' heads, of links and of denials behind balancers were judged by their names and subjects. The tests of sending are not covered here.

## Did the signer or the monitor lose a check?
No. [rpc-35](bugs/rpc-35.md), [rpc-36](bugs/rpc-36.md) and [rpc-37](bugs/rpc-37.md) were about views, which only the clients, the admin and the audit had. For any other reader `LinkedHeader` was a plain `HeaderByNumber`.
The signer still reads one node, and still links a tag to its head by parent hashes before it takes a repair for final. All four tests of what that link accepts are kept.
Neither service asks `eth_syncing` now. A node that is syncing is one that lags, which both must survive anyway: the signer abstains once its head is old, and the monitor says that it is blind.

## As strict as before
| Old tests | Today |
| --- | --- |
| The monitor's: a liar, a node that hangs, a false fee cap. The simulation | Only the constructor changed |
| The signer's | Only the fixtures changed, so that its key is in the signer set |
| One node of three that lies, lags, hangs, refuses or swallows a transaction | `TestOneBadNodeOfThreeChangesNoAnswerAndCostsNoTime` and the tests of sending. They also bound the time |
| Which node leads a coordinator | The tests of `Eager`, by the time for which it has the true state |
| The denials on a quiet ledger | `TestAnAnswerTakesFewRequests`. [rpc-54](bugs/rpc-54.md) named a pattern that matched no test, and now names this one |
| The commands' and the client's statuses in `lab/e2e` | Where they required "cannot tell" for want of a block or of signers, they require the true answer |
| The client's liars, voids, huge receipts and backlogs | The same cases. Where "cannot tell" became `held`, the stage is required |

## Lost, and restored
| Old test | Restored as |
| --- | --- |
| `TestNoDelayMakesABlockSharedThatMostNodesLack`, the only one with random branches and delays | `TestNoDelayMakesAHeadOfABlockThatMostNodesLack`, but see below |
| `TestOneBadNodeCannotLeadBetweenSlowBlocksOrWhileOthersAreBenched`. No test of `Eager` had 12 s blocks | `TestALiarCannotLeadAnEagerQuorumBetweenSlowBlocks` |
| `TestANodesDenialCountsOnceHoweverOftenOthersAreRetried` | A case of `TestOneNodeIsEnoughToShowATransactionAndCannotInventOne` |
| The refusal in `TestNothingButWhatIsFinalRestsOnABlockFromBeforeTheQuestion`: old blocks give "cannot tell" | `TestARefusalRestsOnlyOnRecentBlocks` |

## What now asks for less
- **The time that a head takes with several bad nodes.** The random test required 2 s when most nodes answer at once. The quorum took 2.2 s and 4.03 s in two of its cases, each with five nodes, so the restored test has no bound. With one bad node the bound is tighter than before.
- **A block's being the newest,** against slow clocks and nodes that were just cut off. The claim is withdrawn with a proof.
- **A lone URL that mixes nodes.** It can again deny a transaction, or show one from a replaced branch. [rpc-40](bugs/rpc-40.md), [rpc-47](bugs/rpc-47.md) and [rpc-55](bugs/rpc-55.md) still said "fixed", and now say "withdrawn".
- **One current node against two that lag.** A fact is now as of the older block. Payments, pauses by hand and the coordinator still follow the current node.
- **Two listed nodes** must both be honest. The test's liar no longer fails every other request.
- **Mints beside one liar of two** need only catch up afterwards. The old test was an expected failure.
- **The cost of linking a tag** that jumps back and forth. Only the index needed that bound, and it links no tags. The signer links only while a repair is becoming final.

## What the new tests missed
Their nodes were in memory, where a quorum never asks again, so the paths that repeat a request had few tests. The table of faults now runs that way too. Each of these was seen to fail first:

| Fault | Effect | Fix |
| --- | --- | --- |
| A liar takes a pause at once, and the good nodes need over a second to refuse it | The monitor never lowered a bid that was over their fee cap. The old panel waited | A strict quorum waits until most have replied |
| A liar estimates a pause while one good node lacks the block | It chose the gas, and so the highest price. The old panel used its fallback | Two estimates that are far apart give none |
| A liar names the true height with a later time | Every head took a second | A later time counts only with a greater height |
| A node announces a block and hangs, and a good one gets it a moment later | The read failed after 4 s | It is asked once more |
| A request outlasts its client | It connected again, and nobody closed that | A closed node stays closed |
| A coordinator's nodes are all syncing or cut off | It was late, and did not say why | It says so once signed work has waited. Checking at all times would report every idle ledger |
| A forged delivery is looked up | "Cannot tell", with all nodes current | The `held` transfers whose numbers it took, or none up to the blocks |
