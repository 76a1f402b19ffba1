package client

import (
	"sync"
	"testing"
	"time"

	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// The chain lacks EIP-2935, and its tag is 300 blocks back. The provider allows 200 requests, and then none for longer than a
// request is retried. Meanwhile the node may drop the state of the block that was its head.
func TestAStatusOutlastsAQuotaThatTheLinkToTheTagUsesUp(t *testing.T) {
	t.Parallel()
	for name, newBlocks := range map[string]int{"with that state": 0, "without": 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := audittest.NewTagged(t, sender)
			w.Issue(token.PackBlacklist(creditor))
			w.Send(protocol.Payouts, sender, creditor, protocol.Unit)
			w.Brindle.Finalized = w.Brindle.Tip().Number
			w.Relay()
			w.Ashgrove.Finalized = w.Ashgrove.Tip().Number
			w.Ashgrove.Pass(300)
			before := served(t, w.Ashgrove)
			w.Ashgrove.Pass(newBlocks)
			pruned := cloneOf(w.Ashgrove)
			pruned.KeepsStates = 10
			after := pruned.Serve(t, pruned)

			var counting sync.Mutex
			var spentAt time.Time
			left := 200
			c := dialed(t, w, evmtest.Balance(t, func(evmtest.Request) string {
				counting.Lock()
				defer counting.Unlock()
				if left--; left >= 0 {
					spentAt = time.Now()
					return before
				} else if time.Since(spentAt) < 14*time.Second {
					return ""
				}
				return after
			}))
			got, err := read(t.Context(), c, func(both views) (transfer.Transfer, error) {
				return c.statusOfAt(t.Context(), both, transfer.ID{Direction: protocol.Payouts, Number: 1})
			})
			if err != nil || got.Stage != transfer.Owed {
				t.Errorf("it is %s: %v", got.Stage, err)
			}
		})
	}
}
