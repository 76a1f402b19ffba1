# Random runs and mutants for the next contracts

## The problem
Today's invariant tests learn what happened from the logs, and name each transfer by its amount. The next contracts add references, a line of debts,
a ratio and a move with transfers under way, and most of their rules say when a call must be refused. Books that only watch cannot check a refusal.

## The choice
The books predict each call from the interfaces: its error, or else every balance and log. References and debts get suites of their own, whose books keep
one record for each reference and for each millionth of a debt, so they share no data structure with the contracts.

## Results
- The runs found no bug in the contracts, with the fixed seed or with seeds 2 to 9. Those eight ran one invariant and the final check, with two and three stolen keys and in a wind-down, and the other suites whole.
- All 74 planted bugs are caught. Of those, 10 show as a revert or as stuck transfers, and not under their rule's own message.
- 188 of the 803 guards were removed, in two evenly spread samples, and the unit tests or the compiler caught 180. `Governance` was left out. The time ran out before `src/mint` and most of `src/libraries`.

The other eight now have a unit test each, and none of them is redundant. With all eight removed at once, each test below fails, and the other tests in their four files pass.

**The full run** later removed all 803 guards, in 15 minutes with 24 jobs, and 784 were caught, those eight among them. Four of the other 19 change no outcome, and
`contracts/test/redundant.json` says why. Fifteen got a test each. The worst was a signed burn's deadline: its test gave the late order the same number and amount as a good one, so either could be the one passed over.

| Guard that no unit test noticed | Its test | Note |
| --- | --- | --- |
| `Escrow.payOrPark` books what it pays | `testEntriesPaidSinglyAfterTheirSumWasRefusedAreBooked` | The random runs missed it too at first. `DebtLineTest` now catches it |
| `Escrow._tryPayout` passes over a share of zero | `testARowThatIsDueNothingGetsNoTransfer` | |
| `nonReentrant` on `Minter.burnMany` | `testTheChangeCannotReenterBurnMany` | The test calls back when `burnSigned` returns an overpaid fee |
| `nonReentrant` on `Minter.payMany` | `testTheChangeCannotReenterPayMany` | |
| The first lane limit is not zero | `testRejectsAFirstLaneLimitOfZero` | The old test deployed a successor, which got the same error for differing from its predecessor |
| The last lane limit fits 40 bits | `testRejectsALaneLimitThatDoesNotFitAnEntry` | Hidden by the same check of a successor |
| A Vault's inbox takes no deposits | `testRejectsAnInboxMadeForTheOtherEnd` | The old test used the Minter's contracts, which also fail the check of `references.mint()` |
| `Delivery._admitSpan` writes no empty segment | `testALaneStoppedAtANewHeaderLogsNoEmptySegment` | It shows when a cap stops a lane at a new header, after other entries of the chunk |

## What failed
- The books first allowed the upper lanes nine tenths of a cap, rounded down. The contracts keep back a tenth, rounded down, so a debt that took all of the room was reported as a breach.
- Forge was still shrinking those failures after ten minutes. Set `FOUNDRY_INVARIANT_SHRINK_RUN_LIMIT=0` to see a failure at once.
- `References` does not compile in the legacy pipeline. Compiled together, the unchanged contracts all fell back to the slow pipeline while most mutants took the fast one,
  so a test that fails in the fast one would have passed for a catch. `scripts/mutate` now compiles each contract alone.
