Status: fixed
Test: go run -C lab ./cmd/trestle-lab sim --seed 940008416 --seeds 1

# The simulation knew no cause for a claim that waited through a leap of 25 hours

**Found by** seed 940008416, which `go test ./sim` now plays. The coordinator was right.

**Cause.** A late block excuses `NothingToClaim` if the claim succeeds in the same state at the time for which it was planned. That time was 4 s before a delivery that the state already had, so the caps' arithmetic reverted.

**Fix.** The claim is tried no earlier than the block before it. That is a later time, so no claim that had stopped growing by then is excused. A second reading found that slightly wider, and sound.
