package sim

import (
	"testing"
	"time"

	"trestle.example/trestle/protocol"
)

// Deposits that lie several blocks apart have waited out an outage of the services, so the coordinators must read them all anew.
func TestADistantCoordinatorCatchesUpThroughANodeThatServesFewBlocksOfLogs(t *testing.T) {
	t.Parallel()
	catchUp := func(distance time.Duration, maxRange uint64) (seconds int) {
		onStage(t, protocol.Brindle, nil, func(s *stage) {
			s.other().blockTicks, s.actors = 1, []func(){func() { s.other().mine(); s.mine() }}
			for range 20 {
				s.send(1, 10)
				s.run(9, 0)
			}
			s.other().blockTicks, s.actors = 12, []func(){s.second}
			for _, c := range s.coordinators {
				c.congest(distance)
				c.links[protocol.Ashgrove].MaxRange = maxRange
			}
			for ; len(s.waits[0]) < 20 && seconds < 120; seconds++ {
				s.run(1, 0)
			}
			if len(s.waits[0]) < 20 {
				t.Fatalf("only %d deposits were minted", len(s.waits[0]))
			}
		})
		return seconds
	}
	const far = 1200 * time.Millisecond
	if near, roomy := catchUp(0, 5), catchUp(far, 100); max(near, roomy) >= p5 {
		t.Errorf("near coordinators took %d s, and those with a wide range %d s", near, roomy)
	}
	if took := catchUp(far, 5); took >= p5 {
		t.Errorf("the mints took %d s", took)
	} else {
		t.Logf("the mints took %d s", took)
	}
}
