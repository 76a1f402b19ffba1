package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"trestle.example/trestle/protocol"
)

// onTightVault has the least burst cap, and a base fee at that percentage of max_fee_gwei.
func onTightVault(t *testing.T, percent int64, play func(*stage)) {
	t.Parallel()
	onStage(t, protocol.Ashgrove, func(_ protocol.Side, terms *terms) { terms.Burst = 277_778 * unit }, func(s *stage) {
		s.baseFee = int64(s.limits.MaxFeeGwei) * gwei * percent / 100
		play(s)
	})
}

// runBesideALargeBurn has steady traffic in the lower lanes, and a burn that fits only at the start of a block.
func (s *stage) runBesideALargeBurn(sentAt, seconds int) {
	for s.ticks < seconds {
		if s.send(1, 2_000); s.ticks == sentAt {
			s.send(1, 250_000)
		}
		s.run(1, 1)
	}
}

// At this fee, a nonce can be replaced only once.
func TestMakingWayHoldsUpNoSmallReleaseNearTheMaxFee(t *testing.T) {
	onTightVault(t, 76, func(s *stage) {
		s.coordinators[1].gone = true
		s.runBesideALargeBurn(28, 85)
		if longest := slices.Max(s.waits[0][24:]); longest > s.blockTicks || len(s.waits[2]) != 1 {
			t.Errorf("a small release waited %d s, and the large one %v", longest, s.waits[2])
		}
	})
}

// A rival spends the room of the large burn, in a block that lane 1 had left to it. Lane 1 must not lose the next one too.
func TestNoLaneIsLateIfARivalSpoilsTheBlockOfALargeRelease(t *testing.T) {
	onTightVault(t, 1, func(s *stage) {
		s.coordinators[1].gone = true
		s.beforeBlock = func() {
			if s.ticks == 48 {
				s.rivalDelivers(5, 3_000*gwei)
			}
		}
		if s.runBesideALargeBurn(34, 49); len(s.waits[2]) > 0 {
			t.Fatal("the rival did not spoil the block")
		}
		s.runBesideALargeBurn(34, 97)
		if longest := slices.Max(slices.Concat(s.waits[:]...)); longest >= p5 || len(s.waits[2]) != 1 {
			t.Errorf("a release waited %d s, and the large one %v", longest, s.waits[2])
		}
	})
}

// longestLargeWait has lower lanes whose traffic comes and goes, and three large burns. One that is undelivered counts too.
func (s *stage) longestLargeWait(firstAt int) int {
	for s.ticks < 200 {
		if s.ticks%3 == 0 {
			s.send(1, 2_000)
		}
		if s.ticks%53 == firstAt && s.ticks < 150 {
			s.send(1, 250_000)
		}
		s.run(1, 1)
	}
	longest := slices.Max(append(s.waits[2], 0))
	if burns := s.other().head().books.outbox[2][1:]; len(s.waits[2]) < len(burns) {
		longest = max(longest, s.ticks-burns[len(s.waits[2])].finalAt)
	}
	return longest
}

// At this fee, no batch can be replaced.
func TestALargeReleaseGoesThroughAtTheMaxFee(t *testing.T) {
	onTightVault(t, 85, func(s *stage) {
		if waited := s.longestLargeWait(30); waited >= p5 {
			t.Errorf("a large release waited %d s", waited)
		}
	})
}

func TestALargeReleaseGoesThroughAtTheMaxFeeFromAfar(t *testing.T) {
	demandALargeReleaseFromAfar(t, 30)
}

// At each new head, a batch that was sent on the last one is still pending.
func TestALateBatchKeepsNoLargeReleaseOutAtTheMaxFee(t *testing.T) {
	demandALargeReleaseFromAfar(t, 39)
}

func demandALargeReleaseFromAfar(t *testing.T, firstAt int) {
	onTightVault(t, 85, func(s *stage) {
		for _, c := range s.coordinators {
			c.congest(500 * time.Millisecond)
		}
		if waited := s.longestLargeWait(firstAt); waited >= p5 {
			t.Errorf("a large release waited %d s", waited)
		}
		s.demandP5(0, 0)
		s.demandP5(1, 0)
	})
}

// Batches are held back for the block at 48 s, which never comes. They must not wait for the next one to be seen.
func TestAMissedSlotEndsTheWaitForALargeRelease(t *testing.T) {
	onTightVault(t, 85, func(s *stage) {
		s.coordinators[1].gone = true
		s.runBesideALargeBurn(28, 47)
		s.blockTicks = 60
		s.runBesideALargeBurn(28, 60)
		if delivered := len(s.waits[0]); delivered < 50 || len(s.waits[2]) > 0 {
			t.Errorf("%d small releases were delivered, and the large one waited %v", delivered, s.waits[2])
		}
	})
}

// restartFarCoordinator leaves one coordinator, 500 ms from its nodes, and restarts it at that interval.
func (s *stage) restartFarCoordinator(seconds int) {
	c := s.coordinators[0]
	c.congest(500 * time.Millisecond)
	s.coordinators[1].gone = true
	s.actors = []func(){func() {
		if s.ticks%seconds == 0 {
			c.crash()
			c.clockError = 0
		}
		s.second()
	}}
}

// Each history is an interval of restarts, and the time of the first large burn.
func TestNoReleaseIsLateAtTheMaxFeeDespiteRestarts(t *testing.T) {
	t.Parallel()
	for _, history := range [][2]int{{17, 30}, {19, 49}, {23, 30}, {23, 34}, {23, 39}, {29, 30}, {29, 39}, {29, 47}, {31, 30}, {31, 49}} {
		t.Run(fmt.Sprint(history), func(t *testing.T) {
			onTightVault(t, 85, func(s *stage) {
				s.restartFarCoordinator(history[0])
				large := s.longestLargeWait(history[1])
				if small := slices.Max(slices.Concat(s.waits[0], s.waits[1])); max(large, small) >= p5 {
					t.Errorf("a large release waited %d s, and a smaller one %d s", large, small)
				}
				if reverts, _ := s.waste(); reverts > s.ticks/history[0]/2 {
					t.Errorf("%d batches reverted, which is more than one for every two restarts", reverts)
				}
			})
		})
	}
}

// dropEverySeventh leaves one coordinator, whose node takes every seventh transaction and then loses it.
func (s *stage) dropEverySeventh(roundTrip time.Duration) {
	s.coordinators[0].congest(roundTrip)
	s.coordinators[1].gone = true
	seen := map[*transaction]bool{}
	s.actors = []func(){func() {
		s.second()
		s.pool = slices.DeleteFunc(s.pool, func(tx *transaction) bool {
			isNew := !seen[tx]
			seen[tx] = true
			return isNew && len(seen)%7 == 0
		})
	}}
}

func TestADroppedBatchIsSentAgainBeforeItsBlock(t *testing.T) {
	onTightVault(t, 85, func(s *stage) {
		s.dropEverySeventh(500 * time.Millisecond)
		if waited := s.longestLargeWait(30); waited >= p5 {
			t.Errorf("a large release waited %d s", waited)
		}
		s.demandP5(0, 0)
		s.demandP5(1, 0)
	})
}

// From near, batches would go until the block is due, and the loss of the last would show only afterwards.
func TestABatchThatIsDroppedAtTheLastMomentKeepsNoLargeReleaseOut(t *testing.T) {
	t.Parallel()
	for firstAt := 30; firstAt < 42; firstAt++ {
		t.Run(fmt.Sprint(firstAt), func(t *testing.T) {
			onTightVault(t, 85, func(s *stage) {
				s.dropEverySeventh(0)
				if waited := s.longestLargeWait(firstAt); waited >= p5 {
					t.Errorf("a large release waited %d s", waited)
				}
				s.demandP5(0, 0)
				s.demandP5(1, 0)
			})
		})
	}
}

// The large burn becomes final at each second of a block in turn.
func TestOpeningABlockLeavesNoBatchToRevert(t *testing.T) {
	onTightVault(t, 1, func(s *stage) {
		s.coordinators[1].gone = true
		for round := range 12 {
			s.runBesideALargeBurn(37*round+24, 37*round+60)
		}
		if s.demandNoWaste(); len(s.waits[2]) != 12 || slices.Max(slices.Concat(s.waits[:]...)) >= p5 {
			t.Errorf("the large releases waited %v s", s.waits[2])
		}
	})
}
