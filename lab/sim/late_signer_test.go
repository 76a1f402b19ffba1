package sim

import (
	"fmt"
	"testing"

	"trestle.example/trestle/protocol"
)

// Two signers are gone, and the third's nodes lag. The lanes are judged while that lasts.
func TestEveryLaneIsOnlyAsLateAsTheThirdSigner(t *testing.T) {
	t.Parallel()
	for _, side := range protocol.Sides {
		for _, lag := range []int{15, 40} {
			t.Run(fmt.Sprint(side, "/", lag), func(t *testing.T) {
				t.Parallel()
				onStage(t, side, nil, func(s *stage) {
					s.signers[3].gone, s.signers[4].gone = true, true
					for _, node := range s.signers[2].nodes {
						node.lag = lag
					}
					for _, c := range s.coordinators {
						c.waiting = map[feedOf]protocol.FeedQuery{}
					}
					for range 45 {
						s.send(1, 2_000)
						s.send(1, 30_000)
						s.run(12, 20)
					}
					for lane := range protocol.Lanes {
						s.demandP99(lane, 0, lag+p5)
					}
				})
			})
		}
	}
}
