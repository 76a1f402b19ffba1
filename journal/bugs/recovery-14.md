Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestTheVaultMovesOnlyOnceTheMintersHandoverIsFinal$'

# A missing log made a closing look final

**How it showed.** Under a finality tag, with a node that left out the newest `Closed`, `admin drained` exited 0, and `endorse hand-over`
rests on the same check. A reorg could still have undone that closing. A second reading found it.

**Cause.** The node has no state at the tag, so the absence of a `Closed` log since then was taken as proof.

**Fix.** The node must show as many `Closed` logs as the state counts, all at or before the tag.

**Test.** Its last step, under a tag, failed without the fix.

**Cost.** The search goes back to the first closing.

**Tried against it.** A second closing that names the same successor.
A second reading ran the test and read the check. It found nothing.

**Since then.** A move has no closing. The Minter's handover must be final instead, and nodes that leave out its log do not show that.
