package treasury_test

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func pauseBoth(w *audittest.World) { w.OnBoth(bridge.Endpoint.PackPause()) }

// makeGood settles an erased instant payment as unpaid, and checks that it never left its end, and that the shop then has some tokens.
func makeGood(t *testing.T, p *gatewaytest.Payer, erased payments.Payment, total protocol.Amount) {
	t.Helper()
	listed := p.AwaitDoubtIn(erased.Account, payments.Succeeded, erased.IdempotencyKey)
	if err := p.Settle(listed.ID, "voided"); err == nil || listed.Evidence() != "in no block" {
		t.Errorf("it is listed as %q, and another end gets %v", listed.Evidence(), err)
	}
	must.NoError(t, p.Settle(listed.ID, payment.Unpaid))
	if err := p.Settle(listed.ID, payment.Unpaid); !errors.Is(err, store.ErrNotInDoubt) {
		t.Errorf("settling it again gets %v", err)
	}
	p.Await(payments.Succeeded, "", store.Submission{Payment: store.Payment{Account: erased.Account, Key: "again-" + erased.ID}})
	if has := must.Get(p.Client.Balance(t.Context(), shop)).Brindle.Tokens; has != total {
		t.Errorf("the recipient has %s, and not %s", has, total)
	}
	hasEnded := false
	for _, event := range must.Get(p.Store.Events(t.Context(), 0, 1_000)) {
		if event.Payment.ID == erased.ID {
			if hasEnded = hasEnded || event.Payment.Status.Ended(); hasEnded && event.Payment.Status != payments.Succeeded {
				t.Errorf("after its end it was %s", event.Payment.Status)
			}
		}
	}
}

func TestAnInstantPaymentThatWasDroppedAfterItSucceededIsListedAndKeepsItsEnd(t *testing.T) {
	for name, isRecovered := range map[string]bool{"after the pause of a repair": false, "after a recovery": true} {
		t.Run(name, func(t *testing.T) {
			onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
				folder := t.TempDir()
				p := l.StartPayer(t, folder, 10*dollar)
				payOne(p, "first", store.Instant)
				dropped := payOne(p, "dropped", store.Instant)
				if !isRecovered {
					payOne(p, "released", store.Burns)
				}
				p.Kill()
				if dropFrom(l, protocol.Brindle, dropped.Source.Block); isRecovered {
					must.NoError(t, recoverWith(t, l, folder, recovery.Config{PayQueued: true}))
				} else {
					govern(l, pauseBoth)
					p = l.StartPayer(t, folder, 10*dollar)
					time.Sleep(time.Minute)
					p.Kill()
					govern(l, repairAndResume)
				}
				p = l.StartPayer(t, folder, 10*dollar)
				payOne(p, "later", store.Instant)
				makeGood(t, p, dropped, 3*dollar)
			})
		})
	}
}

func TestAPartnersPaymentIsMadeGoodInItsOwnAccount(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		folder, partners := t.TempDir(), some("dropped", 1, store.Instant, shop, dollar)
		partners[0].Account = "acme"
		p := l.StartPayer(t, folder, 10*dollar)
		payOne(p, "first", store.Instant)
		p.Accept(partners...)
		dropped := p.Await(payments.Succeeded, "", partners...)
		p.Kill()
		dropFrom(l, protocol.Brindle, dropped.Source.Block)
		must.NoError(t, recoverWith(t, l, folder, recovery.Config{PayQueued: true}))
		makeGood(t, l.StartPayer(t, folder, 10*dollar), dropped, 2*dollar)
	})
}

func TestABackupFromBeforeAnInstantPaymentWasErasedHasItMadeOnce(t *testing.T) {
	for name, isMadeAgain := range map[string]bool{"lost in the pause": false, "lost once it is made again": true} {
		t.Run(name, func(t *testing.T) {
			onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
				live, backup := t.TempDir(), t.TempDir()
				p := l.StartPayer(t, live, 10*dollar)
				payOne(p, "first", store.Instant)
				dropped := payOne(p, "dropped", store.Instant)
				payOne(p, "released", store.Burns)
				time.Sleep(10 * time.Second)
				p.Kill()
				must.NoError(t, os.CopyFS(backup, os.DirFS(live)))
				dropFrom(l, protocol.Brindle, dropped.Source.Block)
				govern(l, pauseBoth)
				p = l.StartPayer(t, live, 10*dollar)
				time.Sleep(time.Minute)
				if govern(l, func(w *audittest.World) { w.Repair() }); isMadeAgain {
					govern(l, (*audittest.World).Resume)
					makeGood(t, p, dropped, 2*dollar)
				}
				p.Kill()
				must.NoError(t, recoverWith(t, l, backup, recovery.Config{PayQueued: true}))
				if !isMadeAgain {
					govern(l, (*audittest.World).Resume)
				}
				p = l.StartPayer(t, backup, 10*dollar)
				payOne(p, "later", store.Instant)
				makeGood(t, p, dropped, 3*dollar)
			})
		})
	}
}

// The erased payments are 500 blocks apart, and past their retention when the gateway comes back.
func TestEveryEndFromAForkOnIsListedHoweverOldItIs(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		folder, began := t.TempDir(), time.Now()
		p := l.StartPayer(t, folder, 10*dollar)
		payOne(p, "kept", store.Instant)
		time.Sleep(10 * time.Second)
		old := payOne(p, "old", store.Instant)
		p.Kill()
		govern(l, func(w *audittest.World) { w.Brindle.Pass(500) })
		p = l.StartPayer(t, folder, 10*dollar)
		recent := payOne(p, "recent", store.Instant)
		time.Sleep(10 * time.Second)
		p.Kill()
		dropFrom(l, protocol.Brindle, old.Source.Block)
		l.Sleep(2 * time.Hour)
		must.NoError(t, recoverWith(t, l, folder, recovery.Config{PayQueued: true}))
		db := l.OpenStore(t, folder)
		must.NoError(t, db.Prune(t.Context(), time.Hour))
		db.Close()

		p = l.StartPayer(t, folder, 10*dollar)
		if listed := p.Doubts(); len(listed) != 2 || listed[0].ID != old.ID || listed[1].ID != recent.ID {
			t.Fatalf("it lists %+v", listed)
		}
		time.Sleep(time.Minute)
		made := must.Get(p.Books.Statement(t.Context(), transfer.Period{From: began.Truncate(time.Second), To: time.Now().Truncate(time.Second)}))
		if !strings.Contains(strings.Join(made.Missing, " "), "a reorg was deeper") {
			t.Errorf("its statement lacks only %q", made.Missing)
		}
		must.NoError(t, p.Store.Prune(t.Context(), time.Second))
		makeGood(t, p, old, 2*dollar)
		makeGood(t, p, recent, 3*dollar)
	})
}

func TestAnErasedPaymentWhoseBatchCanStillRunIsNotMadeGood(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		p := l.StartPayer(t, t.TempDir(), 10*dollar)
		payOne(p, "first", store.Instant)
		dropped := payOne(p, "dropped", store.Instant)
		time.Sleep(10 * time.Second)
		p.RefuseTransactions(true)
		dropFrom(l, protocol.Brindle, dropped.Source.Block)
		time.Sleep(time.Second)
		if err := p.Settle(dropped.ID, payment.Unpaid); err == nil || !strings.Contains(err.Error(), "may still run") {
			t.Errorf("paying it again gets %v", err)
		}
		p.RefuseTransactions(false)
		listed := p.AwaitDoubt(payments.Succeeded, dropped.IdempotencyKey)
		if err := p.Settle(dropped.ID, payment.Unpaid); err == nil {
			t.Error("it is paid again, although its batch has run")
		}
		must.NoError(t, p.Settle(dropped.ID, "succeeded"))
		if now := payOne(p, "dropped", store.Instant); now.Source == dropped.Source || now.Source != listed.Shown.Source {
			t.Errorf("it names %+v, and the ledger has %+v", now.Source, listed.Shown.Source)
		}
		p.ExpectHolds(shop, 0, 2*dollar)
	})
}

func TestAnOrderThatIsSettledAsUnpaidEndsAsCancelled(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		nodes, _ := l.Connect()
		defer nodes.Close()
		sign := func(text string) client.Authorization {
			return must.Get(nodes.Authorize(t.Context(), gatewaytest.Treasury, client.Burn(shop, dollar, text), time.Minute))
		}
		folder, order := t.TempDir(), store.Submission{Payment: store.Payment{Key: "order", Queue: store.SponsoredBurns, Request: payments.Request{Order: new(sign("own"))}}}
		db := l.OpenStore(t, folder)
		must.Get(db.Accept(t.Context(), []store.Submission{order}))
		db.Close()
		dropForeign(t, l, nodes, sign("another"))
		p := l.StartSponsor(t, folder, nil)
		must.NoError(t, p.Settle(p.AwaitDoubt(payments.Sending, order.Key).ID, payment.Unpaid))
		p.Await(payments.Cancelled, "", order)
	})
}

func TestAPaymentThatARecoveryFoundAndAReorgThenErasedIsListed(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		p, folder := l.StartPayer(t, t.TempDir(), 10*dollar), t.TempDir()
		block := payOne(p, "erased", store.Instant).Source.Block
		p.Kill()
		must.NoError(t, recoverWith(t, l, folder, recovery.Config{}))
		dropFrom(l, protocol.Brindle, block)
		must.NoError(t, recoverWith(t, l, folder, recovery.Config{}))
		p, again := l.StartPayer(t, folder, 10*dollar), some("erased", 1, store.Instant, shop, dollar)
		p.Accept(again...)
		must.NoError(t, p.Settle(p.AwaitDoubt(payments.Sending, again[0].Key).ID, payment.Unpaid))
		p.Await(payments.Succeeded, "", again...)
		p.ExpectHolds(shop, 0, dollar)
	})
}

func TestAPaymentWhoseBatchRanAgainEmptyAfterItsBackupIsListed(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		live, backup, dropped := t.TempDir(), t.TempDir(), some("dropped", 1, store.Burns, shop, dollar)
		p := l.StartPayer(t, live, dollar)
		payOne(p, "first", store.Burns)
		govern(l, func(w *audittest.World) { w.Ashgrove.Pass(1) })
		l.Halt(protocol.Ashgrove, true)
		p.Accept(dropped...)
		block := p.Await(payments.Sent, string(transfer.ForDepth), dropped...).Source.Block
		time.Sleep(10 * time.Second)
		p.Kill()
		must.NoError(t, os.CopyFS(backup, os.DirFS(live)))
		dropFrom(l, protocol.Brindle, block)
		govern(l, pauseBoth)
		p = l.StartPayer(t, live, dollar)
		p.Accept(some("later", 1, store.Burns, suspect, dollar)...) // The link that follows it has the batch give way.
		time.Sleep(time.Minute)
		p.Kill()
		govern(l, repairAndResume)
		must.NoError(t, recoverWith(t, l, backup, recovery.Config{PayQueued: true}))
		p = l.StartPayer(t, backup, dollar)
		must.NoError(t, p.Settle(p.AwaitDoubt(payments.Sending, dropped[0].Key).ID, payment.Unpaid))
		p.Await(payments.Succeeded, "", dropped...)
		p.ExpectHolds(shop, 2*dollar, 0)
	})
}

func TestTheFloatDoesNotWaitForARefillThatIsInDoubt(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		db, refill := l.OpenStore(t, t.TempDir()), some("refill", 1, store.Deposits, own, dollar)
		refill[0].IsRefill = true
		must.Get(db.Accept(t.Context(), refill))
		must.NoError(t, db.Review(t.Context(), store.IDOf(refill[0].Key), payment.Doubted{Why: payment.LikeLostOrphan}))
		if coming := must.Get(db.Backlog(t.Context())).Refills; coming != 0 {
			t.Errorf("%s counts as on its way", coming)
		}
	})
}

// queueOrder stores a burn of a dollar, which is signed for an hour.
func queueOrder(t *testing.T, l *gatewaytest.Ledgers, nodes *sending.Client, folder string) store.Submission {
	signed := must.Get(nodes.Authorize(t.Context(), gatewaytest.Treasury, client.Burn(shop, dollar, "rent"), time.Hour))
	order := store.Submission{Payment: store.Payment{Key: "rent", Queue: store.SponsoredBurns, Request: payments.Request{Order: &signed}}}
	db := l.OpenStore(t, folder)
	defer db.Close()
	must.Get(db.Accept(t.Context(), []store.Submission{order}))
	return order
}

func TestADeliveredOrderDoesNotFailBecauseItsReferenceIsUsedAfterTheReorg(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		nodes, _ := l.Connect()
		defer nodes.Close()
		folder := t.TempDir()
		order := queueOrder(t, l, nodes, folder)
		dropForeign(t, l, nodes, *order.Request.Order)
		must.Get(nodes.Cancel(t.Context(), gatewaytest.Treasury, protocol.Payouts, client.Text("rent")))
		time.Sleep(time.Minute)
		l.StartSponsor(t, folder, nil).SettleAsPaid(order)
	})
}

func TestAFailedOrderThatADeepReorgLetsBePaidIsListed(t *testing.T) {
	for name, isPaid := range map[string]bool{"and is paid": true, "and expires": false} {
		t.Run(name, func(t *testing.T) {
			onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
				nodes, _ := l.Connect()
				defer nodes.Close()
				folder := t.TempDir()
				order := queueOrder(t, l, nodes, folder)
				var block uint64
				l.With(func(w *audittest.World) { block = w.Brindle.Tip().Number + 1 })
				must.Get(nodes.Send(t.Context(), gatewaytest.Treasury, client.Burn(suspect, dollar, "rent")))
				l.Halt(protocol.Ashgrove, true)
				p := l.StartSponsor(t, folder, nil)
				failed := p.Await(payments.Failed, "reference_used", order)
				if time.Sleep(3 * time.Second); len(p.Doubts()) > 0 {
					t.Fatal("it is in doubt without a reorg")
				}
				p.Kill()
				dropFrom(l, protocol.Brindle, block)
				l.Halt(protocol.Ashgrove, false)
				p = l.StartSponsor(t, folder, nil)
				time.Sleep(30 * time.Second)
				p.Await(payments.Failed, payment.InDoubt, order)
				if err := p.Settle(failed.ID, payment.Unpaid); err == nil || !strings.Contains(err.Error(), "has not expired") {
					t.Errorf("while it can be paid, unpaid gets %v", err)
				}
				decision := payment.Unpaid
				if isPaid {
					stranger, _ := l.Connect()
					defer stranger.Close()
					must.Get(stranger.Submit(t.Context(), gatewaytest.Treasury, *order.Request.Order))
					p.AwaitDoubt(payments.Failed, order.Key)
					if decision = "succeeded"; p.Settle(failed.ID, payment.Unpaid) == nil {
						t.Error("it is settled as unpaid")
					}
				} else {
					p.Kill()
					l.Sleep(2 * time.Hour)
					p = l.StartSponsor(t, folder, nil)
					time.Sleep(time.Minute)
					must.NoError(t, p.Store.Prune(t.Context(), time.Minute))
					p.AwaitDoubt(payments.Failed, order.Key)
				}
				must.NoError(t, p.Settle(failed.ID, decision))
				if p.Await(payments.Failed, payment.Settled, order); len(p.Doubts()) > 0 {
					t.Error("it is still listed")
				}
			})
		})
	}
}

// The database is lost again after the payment has been made good, and every request and every decision is repeated.
func TestAPaymentIsMadeGoodOnceWhicheverCopyOfTheDatabaseComesBack(t *testing.T) {
	for _, copied := range []string{"empty", "before it", "queued", "in doubt"} {
		t.Run(copied, func(t *testing.T) {
			onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
				live, backup, request := t.TempDir(), t.TempDir(), some("dropped", 1, store.Instant, shop, dollar)
				p := l.StartPayer(t, live, 10*dollar)
				restart := func(at string) {
					if p.Kill(); at == "queued" {
						db := l.OpenStore(t, live)
						must.Get(db.Accept(t.Context(), request))
						db.Close()
					}
					if at == copied {
						must.NoError(t, os.CopyFS(backup, os.DirFS(live)))
					}
					p = l.StartPayer(t, live, 10*dollar)
				}
				payOne(p, "first", store.Instant)
				restart("before it")
				restart("queued")
				dropped := p.Await(payments.Succeeded, "", request...)
				p.Kill()
				dropFrom(l, protocol.Brindle, dropped.Source.Block)
				must.NoError(t, recoverWith(t, l, live, recovery.Config{PayQueued: true}))
				p = l.StartPayer(t, live, 10*dollar)
				p.AwaitDoubt(payments.Succeeded, request[0].Key)
				restart("in doubt")
				makeGood(t, p, dropped, 2*dollar)
				for _, folder := range []string{backup, t.TempDir()} {
					time.Sleep(10 * time.Second)
					p.Kill()
					must.NoError(t, recoverWith(t, l, folder, recovery.Config{PayQueued: true}))
					p = l.StartPayer(t, folder, 10*dollar)
					if _, err := p.Store.GetByKey(t.Context(), "", "again-"+dropped.ID); !errors.Is(err, store.ErrLost) {
						t.Errorf("a search for a key that has paid gets %v", err)
					}
					p.Accept(request...)
					makeGood(t, p, dropped, 2*dollar)
				}
			})
		})
	}
}

// The mint is final, and a reorg of Brindle alone then drops it. The coordinators deliver it again.
func TestADepositWhoseMintIsDroppedIsNotMadeGood(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		p := l.StartPayer(t, t.TempDir(), 0)
		minted := payOne(p, "minted", store.Deposits)
		time.Sleep(10 * time.Second)
		dropFrom(l, protocol.Brindle, minted.Destination.Block)
		for range 60 {
			if time.Sleep(time.Second); p.Settle(minted.ID, payment.Unpaid) == nil {
				t.Fatal("it is made good")
			}
		}
		listed := p.AwaitDoubt(payments.Succeeded, minted.IdempotencyKey)
		must.NoError(t, p.Settle(minted.ID, "succeeded"))
		if now := payOne(p, "minted", store.Deposits); now.Destination == minted.Destination || now.Destination != listed.Shown.Destination {
			t.Errorf("it names %+v, and the ledger has %+v", now.Destination, listed.Shown.Destination)
		}
		p.ExpectHolds(shop, 0, dollar)
	})
}

func TestNothingIsPaidAgainWhileTheNodesCannotShowWhetherARepairIsDue(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		nodes, link := l.Connect()
		defer nodes.Close()
		folder, id := t.TempDir(), store.IDOf("doubted")
		p := l.StartPayer(t, folder, 0)
		payOne(p, "first", store.Deposits)
		p.Kill()
		db := l.OpenStore(t, folder)
		answers := must.Get(db.Accept(t.Context(), []store.Submission{{Payment: store.Payment{Key: "doubted", Request: payments.Request{Recipient: shop, Amount: dollar}}}}))
		must.NoError(t, db.Review(t.Context(), id, payment.Doubted{Why: payment.Stranded}))
		time.Sleep(time.Minute)
		must.Get(nodes.Send(t.Context(), gatewaytest.Treasury, client.Deposit(suspect, dollar, "on its way")))
		link.PruneLogs()
		config := recovery.Config{Client: nodes, Key: gatewaytest.Treasury, Store: db, Out: t.Output()}
		err := recovery.Settle(t.Context(), map[string]payment.Decision{answers[0].Payment.ID: payment.Unpaid}, config)
		if err == nil || !strings.Contains(err.Error(), "whether a repair is due") {
			t.Errorf("paying it again gets %v", err)
		}
	})
}
