package sim

import (
	"math"
	"slices"
	"testing"
)

// The reorg undoes six blocks of deliveries, and shuffles what it keeps. What it does not include again is in the mempool, or lost.
func TestTheBlockAfterAReorgOfAshgroveMakesItGood(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]float64{"none is lost": 0, "half are lost": 0.5, "all are lost": 1} {
		t.Run(name, func(t *testing.T) {
			onVault(t, func(s *stage) {
				s.servePartners(0)
				s.runMix(8*12+6, peak)
				fork := s.head().Number - 6
				s.reorg(fork, timesOf(s.chain()[fork+1:]), lose)
				for range 6 {
					if s.runMix(1, peak); s.coordinators[0].complaints[s.other().Side] != "<nil>" {
						t.Errorf("the coordinator says %q", s.coordinators[0].complaints)
					}
				}
				if next, _ := s.waiting(0); next != nil && next.finalAt < s.ticks {
					t.Errorf("the inbox is at %s", s.head().books.consumed)
				}
				if s.demandNoWaste(); s.coverage["replacement refused"] > 0 {
					t.Error("a batch did not outbid the orphan of its nonce")
				}
			})
		})
	}
}

// A reorg loses a block's deliveries, and the next block follows it at once, so nobody can send them again in time.
// The late times are those of a ledger that was short of CPU.
func TestAReorgThatComesWithTheNextBlockCostsOnlyThatBlock(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ reorgAt, nextAt int }{"on time": {12, 24}, "late": {15, 32}} {
		t.Run(name, func(t *testing.T) {
			onVault(t, func(s *stage) {
				s.run(48, 20)
				s.blockTicks = math.MaxInt
				s.run(c.reorgAt, 20)
				s.reorg(s.head().Number-1, []uint64{s.head().Time}, 1)
				s.mine()
				s.run(c.nextAt-c.reorgAt, 20)
				s.mine()
				s.run(1, 0)
				if s.demandNoWaste(); len(s.waits[0]) < 20*(48+c.nextAt-6) || slices.Max(s.waits[0]) > c.nextAt+1 {
					t.Errorf("the second block brought the count to %d, and a release waited %d s", len(s.waits[0]), slices.Max(s.waits[0]))
				}
			})
		})
	}
}
