package treasury_test

import (
	"io"
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// dropForeign has an order that no gateway has sent delivered, dropped by a reorg and let stand by a repair.
func dropForeign(t *testing.T, l *gatewaytest.Ledgers, nodes *sending.Client, order client.Authorization) {
	var block uint64
	l.With(func(w *audittest.World) { block = w.Brindle.Tip().Number + 1 })
	must.Get(nodes.Submit(t.Context(), gatewaytest.Treasury, order))
	time.Sleep(40 * time.Second)
	dropFrom(l, protocol.Brindle, block)
	govern(l, repairAndResume)
}

func TestARecoveryEndsThoughAQueuedPaymentIsOlderThanARepairWhoseLogsAreGone(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		nodes, link := l.Connect()
		defer nodes.Close()
		folder, old, fresh := t.TempDir(), some("old", 1, store.Burns, shop, 2*dollar), some("fresh", 1, store.Deposits, shop, dollar)
		db := l.OpenStore(t, folder)
		must.Get(db.Accept(t.Context(), old))
		dropForeign(t, l, nodes, must.Get(nodes.Authorize(t.Context(), gatewaytest.Treasury, client.Burn(shop, 2*dollar, "a"), time.Minute)))
		time.Sleep(time.Minute)
		link.PruneLogs()
		config := recovery.Config{Client: nodes, Key: gatewaytest.Treasury, Store: db, PayQueued: true, NewSince: time.Now(), Out: io.Discard}
		must.Get(db.Accept(t.Context(), fresh))
		must.NoError(t, recovery.Run(t.Context(), config))
		db.Close()
		p := l.StartPayer(t, folder, dollar)
		p.SettleAsPaid(old[0])
		p.Await(payments.Succeeded, "", fresh...)
		p.ExpectHolds(shop, 2*dollar, dollar)
	})
}

func TestAPaymentThatWasSettledAsVoidedIsVoidedAgainAfterAnotherLoss(t *testing.T) {
	for name, isListed := range map[string]bool{"by --cancel": true, "by --pay-queued": false} {
		t.Run(name, func(t *testing.T) {
			onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
				_, folder := erased(t, l, store.Deposits)
				govern(l, repairAndResume)
				time.Sleep(time.Second)
				repaired, alike, config := time.Now(), some("alike", 1, store.Deposits, shop, 2*dollar), recovery.Config{PayQueued: true}
				if isListed {
					config = recovery.Config{Cancel: []string{alike[0].Key}}
				}
				must.NoError(t, recoverWith(t, l, folder, config, alike...))
				settling := l.StartPayer(t, folder, dollar)
				must.NoError(t, settling.Settle(settling.AwaitDoubt(payments.Sending, alike[0].Key).ID, "voided"))
				time.Sleep(10 * time.Second)
				settling.Kill()

				folder = t.TempDir()
				must.NoError(t, recoverWith(t, l, folder, recovery.Config{NewSince: repaired}))
				p := l.StartPayer(t, folder, dollar)
				p.Accept(alike...)
				p.Await(payments.Voided, "void_unknown", alike...)
				p.ExpectHolds(shop, 0, 3*dollar)
			})
		})
	}
}

func TestALostOrderThatAnotherRelayedDoesNotFailOnceTheRetentionHasPassed(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		nodes, _ := l.Connect()
		defer nodes.Close()
		signed := must.Get(nodes.Authorize(t.Context(), gatewaytest.Treasury, client.Burn(shop, dollar, "a"), time.Minute))
		order := store.Submission{Payment: store.Payment{Key: "order", Queue: store.SponsoredBurns, Request: payments.Request{Order: &signed}}}
		p := l.StartPayer(t, t.TempDir(), dollar) // It notes the order, and does not send it.
		p.Accept(order)
		time.Sleep(10 * time.Second)
		p.Kill()
		dropForeign(t, l, nodes, signed)

		folder := t.TempDir()
		must.NoError(t, recoverWith(t, l, folder, recovery.Config{}))
		p = l.StartSponsor(t, folder, nil)
		time.Sleep(time.Minute)
		must.NoError(t, p.Store.Prune(t.Context(), time.Second))
		order.Refusal = payments.OrderExpired
		p.Accept(order)
		p.SettleAsPaid(order)
		p.ExpectHolds(shop, dollar, 0)
	})
}
