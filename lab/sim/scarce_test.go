package sim

import (
	"testing"

	"trestle.example/trestle/protocol"
)

func TestALeaderThatComesBackSendsNoCopiesOfTheStandbysReleases(t *testing.T) {
	t.Parallel()
	for name, isKilled := range map[string]bool{"killed": true, "frozen": false} {
		t.Run(name, func(t *testing.T) {
			onVault(t, func(s *stage) {
				leader, standby := s.coordinators[0], s.coordinators[1]
				s.run(32, 50)
				if leader.off = true; isKilled {
					leader.crash()
					leader.clockError = 0
				}
				s.run(30, 50)
				leader.off = false
				s.run(48, 50)
				standby.gone = true
				s.run(48, 50)
				if reverts, _ := s.waste(); reverts > 0 {
					t.Errorf("%d batches reverted", reverts)
				}
				s.demandP5(0, 0)
			})
		})
	}
}

func TestACoordinatorThatStartsLeavesNoBlockToARivalThatLags(t *testing.T) {
	onVault(t, func(s *stage) {
		s.coordinators[0].off, s.coordinators[1].gone = true, true
		s.beforeBlock = func() { s.rivalDelivers(3, usualFee) }
		s.run(26, 20)
		s.coordinators[0].off = false
		s.run(10, 20)
		if next, _ := s.waiting(0); next != nil && next.finalAt < s.ticks {
			t.Errorf("the inbox is at %s", s.head().books.consumed)
		}
	})
}

// The standby has taken over and delivered in the newest block, but has stopped since.
func TestALeaderThatStartsLeavesOneBlockAtMostToAStandbyThatHasStopped(t *testing.T) {
	t.Parallel()
	for name, startsAfter := range map[string]int{"early in the block": 0, "just before the next": 9} {
		t.Run(name, func(t *testing.T) {
			onVault(t, func(s *stage) {
				leader, standby := s.coordinators[0], s.coordinators[1]
				leader.off = true
				s.run(37, 20)
				standby.gone = true
				s.run(startsAfter, 20)
				leader.off = false
				s.run(36, 20)
				s.demandP5(0, 0)
			})
		})
	}
}

// The stranger delivers a block's worth in each block, but stays most of a block behind, and stops once a coordinator runs.
func TestACoordinatorThatStartsLeavesNoOldReleasesToARival(t *testing.T) {
	onVault(t, func(s *stage) {
		s.coordinators[0].off, s.coordinators[1].gone = true, true
		s.run(13, 20)
		s.beforeBlock = func() { s.rivalDelivers(12, usualFee) }
		s.run(24, 20)
		s.coordinators[0].off, s.beforeBlock = false, func() {}
		s.run(24, 20)
		s.demandP5(0, 0)
	})
}

// A payout to a holder uses under a third of the gas that its batch must ask for.
func TestReleasesToIndividualsFillABlock(t *testing.T) {
	t.Parallel()
	onStage(t, protocol.Ashgrove, uncapped, func(s *stage) {
		s.blockGas, s.coordinators[0].off, s.coordinators[1].gone = 60_000_000, true, true
		s.serveAmong(5_000, 0)
		s.send(5_000, 10)
		s.run(12, 0)
		s.coordinators[0].off = false
		s.run(12, 0)
		t.Logf("the block had %d releases, for %d gas", len(s.waits[0]), s.head().Gas)
		if s.demandNoWaste(); len(s.waits[0]) < 4_100 {
			t.Fail()
		}
	})
}
