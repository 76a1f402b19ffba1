package sim

import (
	"math"
	"testing"

	"trestle.example/trestle/internal/testrig/knownbug"
	"trestle.example/trestle/protocol"
)

// In a backlog of mints, one batch lands a block late, and Brindle later stalls for three blocks.
func TestBatchesThatMeetAfterAStallHaveAKnownCause(t *testing.T) {
	t.Parallel()
	found := playOnStage(t, protocol.Brindle, func(_ protocol.Side, terms *terms) { terms.depths = [3]uint64{1, 2, 3} }, func(s *stage) {
		s.coordinators[1].gone = true
		s.serve(100)
		s.send(12_000, 10)
		for len(s.waits[0]) == 0 {
			s.run(1, 0)
		}
		var late []*transaction
		s.beforeBlock = func() { late, s.pool = s.pool, nil }
		s.afterBlock = func() { s.pool = late }
		s.run(1, 0)
		s.beforeBlock, s.afterBlock = func() {}, func() {}
		s.run(3, 0)
		s.stalledUntil, s.pace = s.ticks+4, math.MaxInt
		s.run(8, 0)
	})
	knownbug.Expect(t, "coordinator-110", "AlreadyDeliveredInThisBlock", found)
}
