package treasury_test

import (
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/services/gateway/treasury"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func payOne(p *gatewaytest.Payer, name string, queue store.Queue) payments.Payment {
	one := some(name, 1, queue, shop, dollar)
	p.Accept(one...)
	return p.Await(payments.Succeeded, "", one...)
}

// dropFrom replaces a ledger's blocks, from one on, with empty ones.
func dropFrom(l *gatewaytest.Ledgers, side protocol.Side, block uint64) {
	l.With(func(w *audittest.World) {
		node := w.Source(side.Outbound())
		node.Reorg(int(node.Tip().Number-block+1), false)
	})
}

func TestABatchWhoseMemberWasPaidByHandStillRunsItsLink(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		folder, urgent := t.TempDir(), some("urgent", 1, store.Deposits, shop, dollar)
		urgent[0].Request.LedgerReference = "urgent"
		db := l.OpenStore(t, folder)
		must.Get(db.Accept(t.Context(), urgent))
		term := must.Get(db.Lease(t.Context(), "cut off", time.Second))
		member := store.Member{Seq: 1, Sender: own, Recipient: shop, Amount: dollar, Ref: client.Text("urgent").Ref()}
		must.Get(term.Seal(t.Context(), []store.Batch{{Link: reading.NewLink(reading.LinkHash{}), Members: []store.Member{member}}}, nil))
		byHand, _ := l.Connect()
		must.Get(byHand.Send(t.Context(), gatewaytest.Treasury, client.Deposit(shop, dollar, "urgent")))
		byHand.Close()
		must.NoError(t, term.Record(t.Context(), 1, store.Reports([]int64{1}, payment.Seen{Progress: payments.Progress{Status: payments.Succeeded}})))
		db.Close()

		p := l.StartPayer(t, folder, dollar)
		payOne(p, "later", store.Deposits)
		p.ExpectHolds(shop, 0, 2*dollar)
	})
}

func TestWhatWasDeliveredBeforeARepairedReorgIsNotSentAgain(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		folder := t.TempDir()
		p := l.StartPayer(t, folder, dollar)
		payOne(p, "first", store.Deposits)
		dropped := payOne(p, "dropped", store.Deposits)
		p.Kill()
		dropFrom(l, protocol.Ashgrove, dropped.Source.Block)
		var resumedAt uint64
		l.With(func(w *audittest.World) {
			w.Repair()
			w.Resume()
			resumedAt = max(w.Ashgrove.Tip().Time, w.Brindle.Tip().Time)
		})
		l.Sleep(time.Until(time.Unix(int64(resumedAt), 0)))

		p = l.StartPayer(t, folder, dollar)
		payOne(p, "later", store.Deposits)
		p.ExpectHolds(shop, 0, 3*dollar)
	})
}

func TestABatchThatIsDroppedAfterItWasFinalIsSentAgain(t *testing.T) {
	for name, isRecovered := range map[string]bool{"by itself": false, "by a recovery": true} {
		t.Run(name, func(t *testing.T) {
			onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
				p, dropped := l.StartPayer(t, t.TempDir(), dollar), some("dropped", 1, store.Deposits, shop, dollar)
				payOne(p, "first", store.Deposits)
				p.Accept(dropped...)
				block := p.Await(payments.Sent, string(transfer.ForDepth), dropped...).Source.Block
				l.Halt(protocol.Brindle, true)
				time.Sleep(7 * gatewaytest.AshgroveBlockTime)
				dropFrom(l, protocol.Ashgrove, block)
				l.Halt(protocol.Brindle, false)
				if isRecovered {
					p.Cut(time.Minute)
					c, _ := l.Connect()
					defer c.Close()
					must.NoError(t, recovery.Run(t.Context(), recovery.Config{Client: c, Key: gatewaytest.Treasury, Store: p.Store, PayQueued: true, Out: io.Discard}))
				}
				payOne(p, "later", store.Deposits)
				p.Await(payments.Succeeded, "", dropped...)
				p.ExpectHolds(shop, 0, 3*dollar)
			})
		})
	}
}

func TestAStartingReplicaWaitsForANewBlock(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		c, _ := l.Connect()
		defer c.Close()
		account := treasury.New(treasury.Config{Client: c, Key: gatewaytest.Treasury, Store: l.OpenStore(t, t.TempDir()), Log: slog.New(slog.DiscardHandler)})
		l.Halt(protocol.Brindle, true)
		time.Sleep(time.Second)
		time.AfterFunc(20*time.Second, func() { l.Halt(protocol.Brindle, false) })
		began := time.Now()
		if account.CatchUp(t.Context(), began); time.Since(began) < 20*time.Second || time.Since(began) > 25*time.Second {
			t.Errorf("it waited for %s", time.Since(began))
		}
	})
}

func TestAStartingReplicaMakesABlockRatherThanTrustAnOldOne(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		l.MaxHeadAge = time.Hour
		c, _ := l.Connect()
		defer c.Close()
		account := treasury.New(treasury.Config{Client: c, Key: gatewaytest.Treasury, Store: l.OpenStore(t, t.TempDir()), Log: slog.New(slog.DiscardHandler)})
		l.Halt(protocol.Brindle, true)
		time.Sleep(time.Second)
		defer time.AfterFunc(40*time.Second, func() { l.Step(protocol.Brindle) }).Stop()
		began := time.Now()
		account.CatchUp(t.Context(), began)
		if _, sent := l.Counts(protocol.Brindle); time.Since(began) < 40*time.Second || sent != 1 {
			t.Errorf("it waited for %s, and sent %d transactions", time.Since(began), sent)
		}
	})
}

func TestBatchesFitSmallBlocks(t *testing.T) {
	for name, isSealed := range map[string]bool{"new": false, "sealed before": true} {
		t.Run(name, func(t *testing.T) {
			onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
				p, many := l.StartPayer(t, t.TempDir(), dollar), some("text", 50, store.Deposits, shop, dollar)
				for i := range many {
					many[i].Request.LedgerReference = many[i].Key
				}
				if p.RefuseTransactions(isSealed); isSealed {
					p.Accept(many...)
					time.Sleep(8 * time.Second)
				}
				l.LimitGas(protocol.Ashgrove, 1_200_000)
				p.RefuseTransactions(false)
				p.Accept(many...)
				p.Await(payments.Succeeded, "", many...)
				p.ExpectHolds(shop, 0, 50*dollar)
			})
		})
	}
}

func TestAPaymentSaysWhyItIsSentAgainAfterAReorg(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		p, one := l.StartPayer(t, t.TempDir(), 0), some("dropped", 1, store.Deposits, shop, dollar)
		p.Accept(one...)
		dropFrom(l, protocol.Ashgrove, p.Await(payments.Sent, string(transfer.ForDepth), one...).Source.Block)
		p.Await(payments.Sending, payment.LedgerBusy, one...)
		p.Await(payments.Succeeded, "", one...)
	})
}

func TestTheChainGoesOnAfterAReorgHasMovedABatchToBeforeItsPlan(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		p, moved := l.StartPayer(t, t.TempDir(), 10*dollar), some("moved", 1, store.Instant, shop, dollar)
		payOne(p, "first", store.Instant)
		time.Sleep(time.Minute)
		p.Accept(moved...)
		p.Await(payments.Delivered, "", moved...)
		moveBack(l, 40)
		p.Await(payments.Succeeded, "", moved...)
		time.Sleep(time.Minute)
		payOne(p, "later", store.Instant)
		p.ExpectHolds(shop, 0, 3*dollar)
	})
}

func setRefused(l *gatewaytest.Ledgers, isRefused bool) {
	l.Submit(protocol.Brindle, evmtest.Tx{From: audittest.Admin, To: l.Deployment.Brindle.Custodian, Data: bridge.Mint.PackSetRefused(suspect, isRefused)})
}

// revertBatch has Brindle refuse a payment's recipient just before its batch runs. The function that it returns has a reorg drop the refusal.
func revertBatch(l *gatewaytest.Ledgers, p *gatewaytest.Payer, revived []store.Submission) (revive func()) {
	payOne(p, "first", store.Instant)
	l.Halt(protocol.Brindle, true)
	p.Accept(revived...)
	p.Await(payments.Sending, "", revived...)
	time.Sleep(time.Second)
	var fork uint64
	l.With(func(w *audittest.World) { fork = w.Brindle.Tip().Number })
	setRefused(l, true)
	l.Halt(protocol.Brindle, false)
	return func() {
		l.With(func(w *audittest.World) {
			var contents [][]evmtest.Tx
			for _, block := range w.Brindle.Blocks[fork+1:] {
				contents = append(contents, slices.DeleteFunc(slices.Clone(block.Txs), func(tx evmtest.Tx) bool { return tx.From == audittest.Admin }))
			}
			w.Brindle.Rebuild(contents...)
		})
		time.Sleep(time.Minute)
	}
}

func TestAFailedPaymentThatADeepReorgPaysIsListed(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		p, revived := l.StartPayer(t, t.TempDir(), 10*dollar), some("revived", 1, store.Instant, suspect, dollar)
		revive := revertBatch(l, p, revived)
		p.Await(payments.Failed, "recipient_refused", revived...)
		revive()
		listed := p.AwaitDoubt(payments.Failed, revived[0].Key)
		if listed.Shown.Status != payments.Succeeded {
			t.Errorf("the list says that it is %s", listed.Evidence())
		}
		if err := p.Settle(listed.ID, payment.Unpaid); err == nil {
			t.Error("it was settled as unpaid")
		}
		must.NoError(t, p.Settle(listed.ID, "succeeded"))
		p.Await(payments.Failed, payment.Settled, revived...)
		p.ExpectHolds(suspect, 0, dollar)
	})
}

func TestAPaymentThatADeepReorgPaysInTwoBatchesIsListed(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		p, revived := l.StartPayer(t, t.TempDir(), 10*dollar), some("revived", 1, store.Instant, suspect, dollar)
		revive := revertBatch(l, p, revived)
		time.Sleep(4 * time.Second) // Its link has run without it, and is not final.
		setRefused(l, false)
		p.Await(payments.Succeeded, "", revived...)
		revive()
		p.ExpectHolds(suspect, 0, 2*dollar)
		listed := p.AwaitDoubt(payments.Succeeded, revived[0].Key)
		if len(listed.Repeats) != 1 {
			t.Errorf("the list says that it is %s", listed.Evidence())
		}
		must.NoError(t, p.Settle(listed.ID, "succeeded"))
		time.Sleep(time.Minute)
		if left := p.Doubts(); len(left) > 0 {
			t.Errorf("it is in doubt again: %s", left[0].Evidence())
		}
	})
}

func TestAQueuedPaymentThatADeepReorgHasMadeIsNotSentAgain(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		p, revived := l.StartPayer(t, t.TempDir(), 10*dollar), some("revived", 1, store.Instant, suspect, dollar)
		revived[0].Request.InstantOnly = true
		revive := revertBatch(l, p, revived)
		time.Sleep(4 * time.Second)
		setRefused(l, false)
		setBalance(l, protocol.Brindle, 0)
		p.Await(payments.Queued, "float_short", revived...)
		revive()
		p.ExpectHolds(suspect, 0, dollar)
		listed := p.AwaitDoubt(payments.Sending, revived[0].Key)
		if err := p.Settle(listed.ID, payment.Unpaid); err == nil || listed.Shown.Status != payments.Succeeded {
			t.Errorf("it is listed as %q, and settling it as unpaid gets %v", listed.Evidence(), err)
		}
		must.NoError(t, p.Settle(listed.ID, "succeeded"))
		p.Await(payments.Succeeded, "", revived...)
	})
}

// moveBack puts all transactions of Brindle's last blocks into the first of them.
func moveBack(l *gatewaytest.Ledgers, blocks int) {
	l.With(func(w *audittest.World) {
		contents := make([][]evmtest.Tx, blocks)
		for _, block := range w.Brindle.Blocks[len(w.Brindle.Blocks)-blocks:] {
			contents[0] = append(contents[0], block.Txs...)
		}
		w.Brindle.Rebuild(contents...)
	})
}
