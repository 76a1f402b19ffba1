package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/protocol"
)

// A reorg undoes a block's deliveries, and the next block follows it at once, so the batches that wait for it start
// in the wrong place. The late times are those of a ledger that was short of CPU.
func TestReleasesKeepP5AfterAReorgThatCostsABlock(t *testing.T) {
	t.Parallel()
	longestWait := func(reorgAt, nextAt int) (seconds int) {
		onStage(t, protocol.Ashgrove, nil, func(s *stage) {
			s.run(48, 20)
			s.blockTicks = math.MaxInt
			s.run(reorgAt, 20)
			s.reorg(s.head().Number-1, []uint64{s.head().Time}, 1)
			s.mine()
			s.run(nextAt-reorgAt, 20)
			s.mine()
			if s.run(1, 0); len(s.waits[0]) < 20*(48+nextAt-6) {
				t.Errorf("the second block after the reorg brought the count to only %d", len(s.waits[0]))
			}
			seconds = slices.Max(s.waits[0])
		})
		return seconds
	}
	if wait := longestWait(12, 24); wait >= p5 {
		t.Errorf("with the blocks on time, a release waited %d s", wait)
	}
	var found error
	if wait := longestWait(15, 32); wait >= p5 {
		found = fmt.Errorf("a release waited %d s", wait)
	}
	knownbug.Expect(t, "F7", "a release waited", found)
}
