package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"trestle.example/trestle/protocol"
)

// The reorg undoes six blocks of deliveries, and shuffles what it keeps. What it does not include again is in the mempool, or lost.
func TestTheBlockAfterAReorgOfAshgroveMakesItGood(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		second int
		lose   float64
	}{{5, 0}, {5, 0.5}, {5, 1}, {6, 0}, {6, 0.5}, {6, 1}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			onVault(t, func(s *stage) {
				s.servePartners(0)
				s.runMix(8*12+c.second, peak)
				fork := s.head().Number - 6
				s.reorg(fork, timesOf(s.chain()[fork+1:]), c.lose)
				for range 12 - c.second {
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

// runAtPeakValue lets seconds pass with the value that peak has in each lane, in fewer transfers.
func (s *stage) runAtPeakValue(seconds int) {
	for range seconds {
		if s.ticks%3 == 0 {
			s.send(1, 98_000)
		}
		s.send(12, 9_250)
		s.send(61, 1_000)
		s.run(1, 0)
	}
}

// undoSixBlocks replaces them with a branch of that length, and returns the seconds until every lane is back where it was.
func (s *stage) undoSixBlocks(length int, lose float64) int {
	fork, consumed, start := s.head().Number-6, s.head().books.consumed, s.ticks
	times := append(timesOf(s.chain()[fork+1:]), s.head().Time+1)
	s.reorg(fork, times[max(6-length, 0):max(length, 6)], lose)
	for !consumed.Within(s.head().books.consumed) && s.ticks < start+4*p5 {
		s.runAtPeakValue(1)
	}
	return s.ticks - start
}

// Six blocks of peak are worth more than the burst cap, so the block that makes them good empties the bucket.
func TestReleasesAreOnTimeAfterAReorgThatSpendsTheBurstCap(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		at, length int
		lose       float64
	}{
		"the orphans run in one block, and the last revert": {95, 1, 0},
		"they run on a branch as long":                      {95, 6, 0},
		"they are lost":                                     {86, 6, 1},
		"they are lost, and a block comes after a second":   {90, 7, 1},
	} {
		t.Run(name, func(t *testing.T) {
			onVault(t, func(s *stage) {
				s.servePartners(0)
				s.runAtPeakValue(c.at)
				took := s.undoSixBlocks(c.length, c.lose)
				s.runAtPeakValue(24)
				if longest := slices.Max(slices.Concat(s.waits[:]...)); max(took, longest) >= p5 {
					t.Errorf("the releases were made again after %d s, and a new one waited %d s", took, longest)
				}
			})
		})
	}
}

// Each reorg also undoes a block that made the last one good, so the chain that is left has had too few to pay for the traffic.
func TestOnlyTheBurstCapHoldsReleasesUpAfterRepeatedReorgs(t *testing.T) {
	onVault(t, func(s *stage) {
		s.servePartners(0)
		capped := 0
		s.afterBlock = func() {
			for lane := range protocol.Lanes {
				if next, _ := s.waiting(lane); next != nil && next.finalAt < s.ticks-s.blockTicks/2 {
					if capped++; protocol.Amount(s.status().Allowance.BurstRoom[lane]) > 250_000*unit {
						t.Errorf("at %d s, lane %d waits although the bucket has %d for it", s.ticks, lane, s.status().Allowance.BurstRoom[lane])
					}
				}
			}
		}
		for i, at := range []int{90, 182, 270} {
			s.runAtPeakValue(at - s.ticks)
			s.undoSixBlocks(7-i, 1)
		}
		if capped == 0 {
			t.Error("no release has waited")
		}
	})
}
