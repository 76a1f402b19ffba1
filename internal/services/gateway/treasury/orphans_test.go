package treasury_test

import (
	"io"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// govern lets the clock catch up with the blocks that some commands make.
func govern(l *gatewaytest.Ledgers, commands func(*audittest.World)) {
	var doneAt uint64
	l.With(func(w *audittest.World) {
		commands(w)
		doneAt = max(w.Ashgrove.Tip().Time, w.Brindle.Tip().Time)
	})
	l.Sleep(time.Until(time.Unix(int64(doneAt), 0)))
}

// All payments are alike. The gateway is down while the second is delivered, and takes the third during the pause.
func TestADeliveryThatTheGatewayMissedIsNotRepeatedAfterARepair(t *testing.T) {
	for name, c := range map[string]struct {
		route           store.Route
		isRecovered     bool
		dollars, backed protocol.Amount
	}{
		"a deposit":  {store.Deposits, false, 0, 3 * dollar},
		"a burn":     {store.Burns, false, 3 * dollar, 0},
		"a recovery": {store.Deposits, true, 0, 3 * dollar},
	} {
		t.Run(name, func(t *testing.T) {
			onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
				folder, dropped, later := t.TempDir(), some("dropped", 1, c.route, shop, dollar), some("later", 1, c.route, shop, dollar)
				p := l.StartPayer(t, folder, dollar)
				payOne(p, "first", c.route)
				p.Accept(dropped...)
				block := p.Await(payments.Sent, string(transfer.ForDepth), dropped...).Source.Block
				p.Kill()
				time.Sleep(20 * time.Second)
				dropFrom(l, c.route.Source(), block)
				govern(l, func(w *audittest.World) { w.OnBoth(bridge.Endpoint.PackPause()) })
				p = l.StartPayer(t, folder, dollar)
				p.Accept(later...)
				time.Sleep(30 * time.Second)
				p.Kill()
				govern(l, func(w *audittest.World) {
					w.Repair()
					w.Resume()
				})
				if c.isRecovered {
					nodes, _ := l.Connect()
					defer nodes.Close()
					config := recovery.Config{Client: nodes, Key: gatewaytest.Treasury, Store: l.OpenStore(t, folder), PayQueued: true, Out: io.Discard}
					must.NoError(t, recovery.Run(t.Context(), config))
				}

				p = l.StartPayer(t, folder, dollar)
				p.Await(payments.Succeeded, "", later...)
				p.ExpectHolds(shop, c.dollars, c.backed)
				p.Await(payments.Voided, "void_paid", dropped...)
			})
		})
	}
}
