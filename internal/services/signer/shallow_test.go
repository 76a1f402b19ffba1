package signer

import (
	"fmt"
	"testing"
	"time"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/protocol"
)

// Bug outside-18. Blocks come every second, and the node is 250 ms away each way. The signer first hears of the new branch some blocks on.
func TestAFarSignerKeepsSigningThroughAnAllowedReorg(t *testing.T) {
	for depth := 1; depth < 8; depth++ {
		for _, ahead := range []int{0, 1, 2, 3, 5, 9, 20} {
			t.Run(fmt.Sprintf("%d deep and %d on", depth, ahead), func(t *testing.T) {
				w, meter := newWorld(t), new(bridgetest.Meter)
				w.source.Status.Confirmations.Current, w.source.Status.Confirmations.Previous = [3]uint32{8, 16, 32}, [3]uint32{8, 16, 32}
				w.attester = NewAttester(testRoute, bridgetest.Hosted(w.source, 500*time.Millisecond, meter), w.destination, testKey, w.disk, maxHeadAge)
				w.source.Idle(100)
				w.expectEventually(protocol.Signing)

				w.source.Rewind(depth)
				w.source.Idle(depth + ahead)
				for step := range 5 {
					meter.Elapsed = 0
					w.run()
					if page := w.page(); page.State != protocol.Signing {
						t.Fatalf("step %d took %s, and left it %s: %s", step+1, meter.Elapsed, page.State, page.Reason)
					}
					w.source.Idle(max(1, int(meter.Elapsed/time.Second)))
				}
			})
		}
	}
}
