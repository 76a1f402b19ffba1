package treasury_test

import (
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// The order is final on its source, so nothing carries its batch any longer. Ashgrove's pause keeps it from ending before the reorg.
func TestAFinalOrderThatADeepReorgDropsStillEnds(t *testing.T) {
	for name, c := range map[string]struct {
		isRestarted, isDelivered bool
		status                   payments.Status
		reason                   string
		dollars                  protocol.Amount
	}{
		"undelivered":            {false, false, payments.Failed, payment.OrderExpired, 0},
		"undelivered, restarted": {true, false, payments.Failed, payment.OrderExpired, 0},
		"delivered":              {true, true, payments.Sending, payment.InDoubt, dollar},
	} {
		t.Run(name, func(t *testing.T) {
			onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
				folder := t.TempDir()
				p := l.StartSponsor(t, folder, nil)
				signed := must.Get(p.Client.Authorize(t.Context(), gatewaytest.Treasury, client.Burn(shop, dollar, "rent"), 3*time.Minute))
				order := store.Submission{Payment: store.Payment{Key: "rent", Queue: store.SponsoredBurns, Request: payments.Request{Order: &signed}}}
				p.Accept(order)
				block := p.Await(payments.Sent, string(transfer.ForDepth), order).Source.Block
				govern(l, func(w *audittest.World) { w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackPause())) })
				time.Sleep(30 * time.Second)
				if c.isRestarted {
					p.Kill()
				}
				if c.isDelivered {
					govern(l, func(w *audittest.World) {
						w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackResume(w.Status(protocol.Ashgrove).LastPause.Id, 0)))
					})
					time.Sleep(20 * time.Second)
				}
				dropFrom(l, protocol.Brindle, block)
				govern(l, func(w *audittest.World) { w.OnBoth(bridge.Endpoint.PackPause()) })
				if c.isRestarted {
					p = l.StartSponsor(t, folder, nil)
				}
				time.Sleep(20 * time.Second)
				govern(l, repairAndResume)
				p.Await(c.status, c.reason, order)
				p.ExpectHolds(shop, c.dollars, 0)
			})
		})
	}
}

// dropStrangers has a stranger submit an order while its gateway is down. A reorg drops that once the order has been delivered and has expired.
func dropStrangers(t *testing.T, l *gatewaytest.Ledgers) (folder string, order store.Submission) {
	folder = t.TempDir()
	p := l.StartPayer(t, folder, dollar) // It accepts the order, and does not send it.
	signed := must.Get(p.Client.Authorize(t.Context(), gatewaytest.Treasury, client.Burn(shop, dollar, "rent"), time.Minute))
	order = store.Submission{Payment: store.Payment{Key: "rent", Queue: store.SponsoredBurns, Request: payments.Request{Order: &signed}}}
	p.Accept(order)
	time.Sleep(10 * time.Second)
	p.Kill()

	nodes, _ := l.Connect()
	defer nodes.Close()
	var block uint64
	l.With(func(w *audittest.World) { block = w.Brindle.Tip().Number + 1 })
	must.Get(nodes.Submit(t.Context(), gatewaytest.Treasury, signed))
	time.Sleep(2 * time.Minute)
	dropFrom(l, protocol.Brindle, block)
	return folder, order
}

// The monitor pauses the bridge only some seconds after a reorg.
func TestADeliveredOrderDoesNotFailBetweenADeepReorgAndThePause(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		folder, order := dropStrangers(t, l)
		p := l.StartSponsor(t, folder, nil)
		time.Sleep(20 * time.Second)
		govern(l, repairAndResume)
		p.Await(payments.Sending, payment.InDoubt, order)
		p.ExpectHolds(shop, dollar, 0)
	})
}

// The signers attested it before the reorg. Ashgrove is set back so that the delivery can come late.
func TestAFailedOrderThatIsDeliveredAfterADeepReorgIsListed(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		folder, order := dropStrangers(t, l)
		var delivery evmtest.Block
		l.With(func(w *audittest.World) {
			for _, block := range w.Ashgrove.Blocks {
				if len(block.Txs) > 0 {
					delivery = block
				}
			}
		})
		dropFrom(l, protocol.Ashgrove, delivery.Number)
		p := l.StartSponsor(t, folder, nil)
		p.Await(payments.Failed, payment.OrderExpired, order)
		for _, tx := range delivery.Txs {
			l.Submit(protocol.Ashgrove, tx)
		}
		time.Sleep(20 * time.Second)
		govern(l, repairAndResume)
		listed := p.AwaitDoubt(payments.Failed, order.Key)
		if p.ExpectHolds(shop, dollar, 0); len(listed.Like) != 1 {
			t.Errorf("it is listed as %s", listed.Evidence())
		}
		must.NoError(t, p.Settle(listed.ID, "succeeded"))
		p.Kill()
		p = l.StartSponsor(t, folder, nil)
		time.Sleep(20 * time.Second)
		p.Await(payments.Failed, payment.Settled, order)
	})
}
