package sim

import (
	"fmt"
	"slices"
	"testing"
)

// Under heavy traffic the leader gathers releases until two seconds before the block, and under light traffic it sends them as they come.
// Only what it has sent before it stops may revert.
func TestALeaderThatStopsCostsReleasesNoBlock(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ perSecond, stopsAt, sent int }{{50, 0, 0}, {50, 5, 0}, {50, 9, 0}, {2, 0, 1}, {2, 6, 7}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			onVault(t, func(s *stage) {
				s.servePartners(0)
				s.run(48+c.stopsAt, c.perSecond)
				s.demandNoWaste()
				s.coordinators[0].gone = true
				s.run(36, c.perSecond)
				if reverts, _ := s.waste(); reverts > c.sent || slices.Max(s.waits[0]) > s.blockTicks || len(s.waits[0]) < 66*c.perSecond {
					t.Errorf("%d batches reverted, and of %d releases one waited %d s", reverts, len(s.waits[0]), slices.Max(s.waits[0]))
				}
			})
		})
	}
}

func TestALeaderThatNoMempoolShowsIsLeftAlone(t *testing.T) {
	onVault(t, func(s *stage) {
		s.servePartners(0)
		s.coordinators[1].nodes[s.Side].hidesPool = true
		s.run(84, 50)
		s.demandNoWaste()
	})
}
