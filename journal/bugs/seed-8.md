Status: fixed
Test: go run -C lab ./cmd/trestle-lab sim --seed 940016989 --seeds 1

# The simulation called a true finding a false alarm

**Found by** seed 940016989, which `go test ./sim` now plays. The monitor was right.

**Cause.** A reorg of nine blocks dropped a signed entry of a lane that waits six. The same entry was sent again, and a delivery with the old signatures paid it in that second.
The monitor reported a delivery before finality. The oracle counted the bridge as wronged only if the two ledgers had different entries.

**Fix.** Such a finding is accepted if the story has broken an assumption, and the source's present branch has not made the consumed entries final. Any finding against an honest bridge still fails a seed. A second reading found that narrow.
