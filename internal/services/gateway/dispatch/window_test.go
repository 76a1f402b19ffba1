package dispatch_test

import (
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestARefusedOrderThatLaterNumbersPassFailsWithItsOwnReason(t *testing.T) {
	inWorld(t, func(w *world) {
		w.govern(protocol.Ashgrove, w.Deployment.Ashgrove.Token, audittest.Dollar.PackBlacklist(suspect))
		time.Sleep(5 * time.Second)
		w.start("a")
		refused := w.accept(w.signed(bob, client.NumberedBurn(suspect, dollar, transfer.WindowSeries, 1), time.Hour))
		w.succeed(w.accept(w.burns(bob, 2, 70)...)...)
		w.await(2*time.Minute, payments.Failed, "recipient_refused", refused...)
	})
}

// Each has waited so long that the gateway would not look at it again before the later numbers are sent.
func TestNoLaterNumberEndsAnOrderWhoseRefusalHasLostItsCause(t *testing.T) {
	customer, first := evmtest.Key("customer"), client.NumberedBurn(shop, dollar, transfer.WindowSeries, 1)
	for name, refuse := range map[string]func(*world) []store.ID{
		"in its queue": func(w *world) []store.ID { return w.accept(w.signed(customer, first, time.Hour)) },
		"in a batch":   func(w *world) []store.ID { return w.passOver(first, customer) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.start("a")
				ids := refuse(w)
				time.Sleep(135 * time.Second)
				w.give(alice.Address(), customer.Address(), 100*dollar)
				time.Sleep(2 * time.Second)
				w.succeed(append(w.accept(w.burns(customer, 2, 70)...), ids...)...)
			})
		})
	}
}
