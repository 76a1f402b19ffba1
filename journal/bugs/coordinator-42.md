Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestSimulatesAfterARevertThatARivalHides$'

# A rival's delivery hid a revert, and the coordinator paid for another

**How it showed.** `trestle-lab sim --seed 83018034` failed at d154c8f. A batch reverted with `VaultCannotPay` while the dollar was paused. The coordinator sent the next without a simulation, and it reverted too. Only gas was lost.

**Cause.** The first batch carried two payouts, and a cap was going to stop it after one. Earlier in its block, a stranger delivered that one, and the token was paused. The caps then had room for the other.
The coordinator takes a batch for done if the cursors are as far as it was sure to reach, so it saw no failure. The receipt is read later, and does not decide that.

**Fix.** If a batch to the Vault was included, and the head has room for a payout that it carried and nobody has made, the next batch is simulated, whatever became of the others.

**Test.** That case on scripted ledgers. Without the fix, it sent another batch into the pause. The seed passes with the fix, and the oracle is unchanged.

**Cost.** One estimate, after the batches in flight are included, if a cap stopped a batch and room has appeared by the head at which the coordinator sees it included.

**Tried against it.** The package's tests, the simulation's tests and 500 seeds.
A second reading, of the change alone, found nothing.
A later attack ran about 1,500 simulated backlogs under small burst caps, with rivals, reorgs, failing nodes, and a token that is paused every few seconds. It found two more ways to hide a revert, which are
[coordinator-44](coordinator-44.md) and [coordinator-45](coordinator-45.md), and no stall.
