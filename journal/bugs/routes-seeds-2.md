Status: fixed
Test: go test ./internal/services/coordinator/... -run 'TestNothingFollowsABatchWhoseEntriesAreForgotten|TestABlockFromBeforeACallWasSentHasNotLeftItOut'

# Two of 1,500 more seeds with several routes found faults of the coordinator

Neither lost money. The judge is unchanged.

## 2000111057: a batch was sent for room that those ahead of it would take

A coordinator had five batches in flight, which carried 444,000 dollars of lane 2. Its window of that lane was then empty, as it is after the cursor has stepped back, and the other lanes' windows were full.
The forecast runs the batches in flight over the windows, so it charged nothing for lane 2, and a sixth batch went out for room that was not there. It reverted, which cost its gas.

**Fix.** Nothing is sent behind a batch whose entries the windows lack. That lasts until they are read again, or until a block includes the batch or leaves it out.

## 2000111160: an onward transfer waited 41 s

The carrier was 1.2 s from its node, so a step took about ten seconds. It dated a call by the start of the step that sent it. The next step saw a block that was made meanwhile, took the call to be left out, and planned it again at a higher fee.
That round ended in "nonce too low", and the transfers that had arrived since waited for it. A near carrier could likewise raise its fee for nothing, after any step that took over 2 s.

**Fix.** A call is dated by the next step, which now follows at once.

**A wrong guess.** Without that prompt step, a carrier that steps once a block needed two blocks for each rise of its fee, and an older test failed.
