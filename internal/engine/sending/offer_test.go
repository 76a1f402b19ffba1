package sending

import (
	"errors"
	"testing"

	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

// No outbox of this bridge has that payment, so a Tracker would wait for it for ever.
func TestASponsorRefusesAnOrderThatVersion1HasPaid(t *testing.T) {
	old, _ := takenOver(t)
	goLive(t, old.World, func(w *live) {
		s := w.NewSponsor(sponsor, protocol.Payouts)
		for {
			offer := s.Offer(1, w.signBlindly(enginetest.Alice, oldOrder(protocol.Payouts, "single")), true)
			_, _, err := s.Judge(w.ctx, []*Offer{offer}, nil)
			if must.NoError(w.t, err); !errors.Is(offer.Err, reading.ErrUsed) {
				w.t.Fatalf("the verdict is %v", offer.Err)
			} else if offer.Wait == 0 {
				return
			}
			service.Sleep(w.ctx, offer.Wait)
		}
	})
}
