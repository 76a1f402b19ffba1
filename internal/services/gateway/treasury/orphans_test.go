package treasury_test

import (
	"errors"
	"io"
	"math/big"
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
	"trestle.example/trestle/internal/testrig/evmtest"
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
		queue           store.Queue
		isRecovered     bool
		dollars, backed protocol.Amount
	}{
		"a deposit":  {store.Deposits, false, 0, 3 * dollar},
		"a burn":     {store.Burns, false, 3 * dollar, 0},
		"a recovery": {store.Deposits, true, 0, 3 * dollar},
	} {
		t.Run(name, func(t *testing.T) {
			onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
				folder, dropped, later := t.TempDir(), some("dropped", 1, c.queue, shop, dollar), some("later", 1, c.queue, shop, dollar)
				p := l.StartPayer(t, folder, dollar)
				payOne(p, "first", c.queue)
				p.Accept(dropped...)
				block := p.Await(payments.Sent, string(transfer.ForDepth), dropped...).Source.Block
				p.Kill()
				time.Sleep(20 * time.Second)
				dropFrom(l, c.queue.Source(), block)
				govern(l, func(w *audittest.World) { w.OnBoth(bridge.Endpoint.PackPause()) })
				p = l.StartPayer(t, folder, dollar)
				p.Accept(later...)
				time.Sleep(30 * time.Second)
				p.Kill()
				govern(l, repairAndResume)
				if c.isRecovered {
					nodes, _ := l.Connect()
					defer nodes.Close()
					config := recovery.Config{Client: nodes, Key: gatewaytest.Treasury, Store: l.OpenStore(t, folder), PayQueued: true, Out: io.Discard}
					must.NoError(t, recovery.Run(t.Context(), config))
				}

				p = l.StartPayer(t, folder, dollar)
				if c.isRecovered { // Data that was lost could have had it sent.
					must.NoError(t, p.Settle(p.AwaitDoubt(payments.Sending, later[0].Key).ID, payment.Unpaid))
				}
				p.Await(payments.Succeeded, "", later...)
				p.ExpectHolds(shop, c.dollars, c.backed)
				p.SettleAsPaid(dropped[0])
			})
		})
	}
}

// The reorg also leaves the treasury without the money, so the batch could run without its payment before anyone has paused.
func TestADroppedBatchLeavesOutNoDeliveredPaymentBeforeTheRepair(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		folder, dropped := t.TempDir(), some("dropped", 1, store.Deposits, shop, dollar)
		p := l.StartPayer(t, folder, 0)
		p.Accept(dropped...)
		block := p.Await(payments.Sent, string(transfer.ForDepth), dropped...).Source.Block
		p.Kill()
		time.Sleep(20 * time.Second)
		dropFrom(l, protocol.Ashgrove, block)
		spendAll := audittest.Dollar.PackTransfer(shop, big.NewInt(int64(audittest.Opening)))
		l.Submit(protocol.Ashgrove, evmtest.Tx{From: own, To: l.Deployment.Ashgrove.Token, Data: spendAll})
		l.Step(protocol.Ashgrove)
		p = l.StartPayer(t, folder, 0)
		time.Sleep(time.Minute)
		p.Kill()
		govern(l, repairAndResume)
		l.StartPayer(t, folder, 0).SettleAsPaid(dropped[0])
	})
}

func repairAndResume(w *audittest.World) {
	w.Repair()
	w.Resume()
}

func TestAnOrderWhoseDeliveryTheGatewayMissedIsNeitherRepeatedNorFailed(t *testing.T) {
	for name, life := range map[string]time.Duration{"valid": 24 * time.Hour, "expired": time.Minute} {
		t.Run(name, func(t *testing.T) {
			onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
				folder := t.TempDir()
				p := l.StartSponsor(t, folder, nil)
				signed := must.Get(p.Client.Authorize(t.Context(), gatewaytest.Treasury, client.Burn(shop, dollar, "rent"), life))
				order := store.Submission{Payment: store.Payment{Key: "rent", Queue: store.SponsoredBurns, Request: payments.Request{Order: &signed}}}
				p.Accept(order)
				block := p.Await(payments.Sent, string(transfer.ForDepth), order).Source.Block
				p.Kill()
				time.Sleep(20 * time.Second)
				dropFrom(l, protocol.Brindle, block)
				govern(l, func(w *audittest.World) { w.OnBoth(bridge.Endpoint.PackPause()) })
				p = l.StartSponsor(t, folder, nil)
				time.Sleep(2 * time.Minute)
				p.Kill()
				govern(l, repairAndResume)
				p = l.StartSponsor(t, folder, nil)
				p.SettleAsPaid(order)
				time.Sleep(20 * time.Second)
				p.ExpectHolds(shop, dollar, 0)
			})
		})
	}
}

func TestARepairFromBeforeABatchIsNotRead(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		govern(l, repairAndResume)
		time.Sleep(10 * time.Second)
		c, link := l.Connect()
		defer c.Close()
		link.PruneLogs()
		var sealedAfter uint64
		l.With(func(w *audittest.World) { sealedAfter = w.Brindle.Tip().Number })
		_, err := c.Orphans(t.Context(), protocol.Brindle, own, sealedAfter)
		must.NoError(t, err)
	})
}

// includeKept drops a payment that has succeeded, and submits its transaction again after a pause and a repair. It reports whether that pays.
func includeKept(l *gatewaytest.Ledgers, p *gatewaytest.Payer, queue store.Queue, inPause func()) bool {
	side, block := queue.Source(), payOne(p, "dropped", queue).Source.Block
	p.Kill()
	var kept []evmtest.Tx
	l.With(func(w *audittest.World) { kept = w.Source(side.Outbound()).At(block).Txs })
	dropFrom(l, side, block)
	govern(l, func(w *audittest.World) { w.OnBoth(bridge.Endpoint.PackPause()) })
	inPause()
	govern(l, repairAndResume)
	for _, tx := range kept {
		l.Submit(side, tx)
	}
	l.Step(side)
	return len(l.Outbox(side.Outbound())) > 0
}

func TestADroppedTransactionThatANodeKeptCannotRunAfterTheRepair(t *testing.T) {
	for _, queue := range []store.Queue{store.Deposits, store.Burns} {
		t.Run(queue.String(), func(t *testing.T) {
			onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
				folder := t.TempDir()
				if includeKept(l, l.StartPayer(t, folder, dollar), queue, func() {
					defer l.StartPayer(t, folder, dollar).Kill()
					time.Sleep(30 * time.Second)
				}) {
					t.Fatal("it is sent again")
				}
				payOne(l.StartPayer(t, folder, dollar), "later", queue)
				if sent := len(l.Outbox(queue.Source().Outbound())); sent != 1 {
					t.Errorf("%d transfers follow the repair", sent)
				}
			})
		})
	}
}

func TestAKeptTransactionCannotRunThoughNoGatewayRanInThePause(t *testing.T) {
	for _, queue := range []store.Queue{store.Deposits, store.Burns} {
		t.Run(queue.String(), func(t *testing.T) {
			onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
				folder := t.TempDir()
				if includeKept(l, l.StartPayer(t, folder, dollar), queue, func() {}) {
					t.Fatal("it is sent again")
				}
				payOne(l.StartPayer(t, folder, dollar), "later", queue)
				if sent := len(l.Outbox(queue.Source().Outbound())); sent != 1 {
					t.Errorf("%d transfers follow the repair", sent)
				}
			})
		})
	}
}

func TestAnothersLikeBurnIsNotTakenForTheTreasurys(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		folder, unsent := t.TempDir(), some("unsent", 1, store.Burns, shop, dollar)
		govern(l, func(w *audittest.World) {
			w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: shop, Amount: dollar}))
		})
		p := l.StartPayer(t, folder, dollar)
		p.RefuseTransactions(true)
		p.Accept(unsent...)
		time.Sleep(3 * time.Second)
		p.Kill()
		govern(l, repairAndResume)
		p = l.StartPayer(t, folder, dollar)
		listed := p.AwaitDoubt(payments.Sending, unsent[0].Key)
		if _, err := p.Store.Cancel(t.Context(), store.IDOf(unsent[0].Key)); len(listed.Like) != 1 || !errors.Is(err, store.ErrNotCancellable) {
			t.Errorf("it is listed as %q, and a cancellation gets %v", listed.Evidence(), err)
		}
		must.NoError(t, p.Settle(listed.ID, payment.Unpaid))
		p.Await(payments.Succeeded, "", unsent...)
		p.ExpectHolds(shop, 2*dollar, 0)
	})
}
