package treasury_test

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// orphan has a deposit delivered, dropped by a reorg and let stand by a repair. The gateway in the folder has seen it reach some status.
func orphan(t *testing.T, l *gatewaytest.Ledgers, folder string, status payments.Status, reason string) []store.Submission {
	p, dropped := l.StartPayer(t, folder, dollar), some("dropped", 1, store.Deposits, shop, dollar)
	dropped[0].Request.LedgerReference = "INV-1"
	payOne(p, "first", store.Deposits)
	p.Accept(dropped...)
	block := p.Await(status, reason, dropped...).Source.Block
	p.Kill()
	time.Sleep(20 * time.Second)
	dropFrom(l, protocol.Ashgrove, block)
	govern(l, repairAndResume)
	return dropped
}

// recovered starts a gateway on a database that has nothing but some queued payments.
func recovered(t *testing.T, l *gatewaytest.Ledgers, queued ...store.Submission) *gatewaytest.Payer {
	folder := t.TempDir()
	db := l.OpenStore(t, folder)
	must.Get(db.Accept(t.Context(), queued))
	nodes, _ := l.Connect()
	defer nodes.Close()
	must.NoError(t, recovery.Run(t.Context(), recovery.Config{Client: nodes, Key: gatewaytest.Treasury, Store: db, PayQueued: true, Out: io.Discard}))
	db.Close()
	return l.StartPayer(t, folder, dollar)
}

func expectKeptOut(t *testing.T, p *gatewaytest.Payer, rival store.Submission) {
	t.Helper()
	rival.Key = "another key"
	if err := p.AnswerTo(rival); !errors.Is(err, payments.ReferenceInUse) {
		t.Fatalf("another key with its reference gets %v", err)
	}
}

func TestWhatARepairLetStandIsNotPaidAgainAfterALoss(t *testing.T) {
	for name, c := range map[string]struct {
		seen, end            payments.Progress
		isQueuedInTheOldCopy bool
	}{
		"it had succeeded": {seen: payments.Progress{Status: payments.Succeeded}, end: payments.Progress{Status: payments.Succeeded, Reason: payments.Reason{Code: payment.InDoubt}}},
		"it was voided": {
			payments.Progress{Status: payments.Sent, Reason: payments.Reason{Code: string(transfer.ForDepth)}},
			payments.Progress{Status: payments.Voided, Reason: payments.Reason{Code: "void_unknown"}}, true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
				folder := t.TempDir()
				dropped := orphan(t, l, folder, c.seen.Status, c.seen.Reason.Code)
				p := l.StartPayer(t, folder, dollar)
				payOne(p, "later", store.Deposits)
				status := map[bool]payments.Status{false: payments.Succeeded, true: payments.Sending}[c.isQueuedInTheOldCopy]
				must.NoError(t, p.Settle(p.AwaitDoubt(status, dropped[0].Key).ID, payment.Decision(c.end.Status)))
				time.Sleep(time.Minute)
				must.NoError(t, p.Store.Prune(t.Context(), time.Second))
				expectKeptOut(t, p, dropped[0])
				p.Kill()
				if c.isQueuedInTheOldCopy {
					p = recovered(t, l, dropped...)
				} else {
					p = recovered(t, l)
				}
				expectKeptOut(t, p, dropped[0])
				p.Accept(dropped...)
				p.Await(c.end.Status, c.end.Reason.Code, dropped...)
				p.ExpectHolds(shop, 0, 3*dollar)
			})
		})
	}
}

func TestAQueuedOrderThatAnotherRelayedDoesNotFailAfterARepair(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		nodes, _ := l.Connect()
		defer nodes.Close()
		folder, orders := t.TempDir(), make([]store.Submission, 2)
		for i := range orders {
			signed := must.Get(nodes.Authorize(t.Context(), gatewaytest.Treasury, client.Burn(shop, protocol.Amount(i+1)*dollar, fmt.Sprint(i)), time.Minute))
			orders[i].Payment = store.Payment{Key: fmt.Sprint(i), Queue: store.SponsoredBurns, Request: payments.Request{Order: &signed}}
		}
		db := l.OpenStore(t, folder)
		must.Get(db.Accept(t.Context(), orders))
		db.Close()
		var block uint64
		l.With(func(w *audittest.World) { block = w.Brindle.Tip().Number + 1 })
		must.Get(nodes.Submit(t.Context(), gatewaytest.Treasury, *orders[0].Request.Order))
		time.Sleep(40 * time.Second)
		dropFrom(l, protocol.Brindle, block)
		govern(l, func(w *audittest.World) { w.OnBoth(bridge.Endpoint.PackPause()) })
		p := l.StartSponsor(t, folder, nil)
		time.Sleep(2 * time.Minute) // They expire in the pause.
		p.Kill()
		govern(l, repairAndResume)
		p = l.StartSponsor(t, folder, nil)
		p.SettleAsPaid(orders[0])
		p.Await(payments.Failed, payment.OrderExpired, orders[1])
		p.ExpectHolds(shop, dollar, 0)
	})
}
