package recovery_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/transfer"
)

// signedTwice returns two orders for one transfer, under two keys.
func (w world) signedTwice() (first, second []store.Submission) {
	first, second = w.orders(1, time.Hour)[1:2], w.orders(1, 2*time.Hour)[1:2]
	second[0].Key = "second"
	return first, second
}

// putInBlock returns before the order is delivered, at which its rivals would end.
func putInBlock(p *gatewaytest.Payer, order []store.Submission) {
	p.Accept(order...)
	p.Await(payments.Sent, string(transfer.ForDepth), order...)
}

// showAnothers sends an order whose transfer its twin has made.
func showAnothers(p *gatewaytest.Payer, order []store.Submission) {
	p.Accept(order...)
	p.Await(payments.Succeeded, payment.PaidByAnother.Code, order...)
}

// showAndLose returns a gateway that has recovered from the loss of such an order.
func (w world) showAndLose(order []store.Submission) *gatewaytest.Payer {
	p := w.StartSponsor(w.T, w.TempDir(), nil)
	showAnothers(p, order)
	p.Kill()
	return w.StartSponsor(w.T, w.recovered(w.TempDir()), nil)
}

// recoverWithoutLogs reads the notes in one run, and reviews the orders in another, whose nodes have pruned their logs.
func (w world) recoverWithoutLogs(folder string) {
	db, unwanted := w.OpenStore(w.T, folder), alike("unwanted")[:1]
	defer db.Close()
	must.Get(db.Accept(w.Context(), unwanted))
	if _, err := w.recoverWith(db, recovery.Config{}); !errors.Is(err, recovery.ErrUnreviewed) {
		w.Fatalf("the first run ends with %v", err)
	}
	c, link := w.Connect()
	defer c.Close()
	link.PruneLogs()
	must.NoError(w, recovery.Run(w.Context(), recovery.Config{Client: c, Key: gatewaytest.Treasury, Store: db, Out: w.Output(), Cancel: []string{unwanted[0].Key}}))
}

func TestAReplacedOrderLeavesTheTransferToItsLostReplacement(t *testing.T) {
	for name, c := range map[string]struct{ isPruned, isResent bool }{
		"though the recovery lacked its logs": {true, true}, "though it is sent again first": {false, true}, "until the retention has passed": {},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w world) {
				first, second := w.signedTwice()
				live, backup := w.backUpQueued(first)
				db := w.OpenStore(w.T, live)
				must.Get(db.Cancel(w.Context(), store.IDOf(first[0].Key)))
				db.Close()
				w.Sleep(5 * time.Minute) // An order of that age is looked at once a minute.
				p := w.StartSponsor(w.T, live, nil)
				time.Sleep(10 * time.Second)
				putInBlock(p, second)
				p.Await(payments.Queued, payment.Cancelling, first...)
				p.Kill()
				time.Sleep(2 * time.Minute)

				if c.isPruned {
					w.recoverWithoutLogs(backup)
					p = w.StartSponsor(w.T, backup, nil)
				} else {
					p = w.StartSponsor(w.T, w.TempDir(), nil)
					must.Get(w.recover(p.Store))
					p.Accept(first...)
				}
				time.Sleep(2 * time.Minute)
				p.Await(payments.Queued, payment.Cancelling, first...)
				if c.isResent {
					pay(p, second)
					p.Await(payments.Failed, "reference_used", first...)
				} else {
					must.NoError(w, p.Store.Prune(w.Context(), gatewaytest.AshgroveBlockTime))
					p.Await(payments.Succeeded, payment.PaidByAnother.Code, first...)
					pay(p, second)
				}
				p.ExpectHolds(shop, dollar, 0)
			})
		})
	}
}

func TestALostOrderIsTakenUnderNoOtherKey(t *testing.T) {
	inWorld(t, func(w world) {
		paid := w.orders(1, time.Hour)
		p := w.StartSponsor(w.T, w.loseAndRecover(paid), nil)
		for i, refusal := range []error{nil, payments.OrderExpired} {
			copied := paid[i]
			copied.Key, copied.Refusal = "copy of "+copied.Key, refusal
			if err := p.AnswerTo(copied); !errors.Is(err, payments.ReferenceInUse) {
				w.Errorf("%s gets %v", copied.Key, err)
			}
		}
		pay(p, paid)
	})
}

func TestALostOrderKeepsItsTransferThoughItIsSignedAgain(t *testing.T) {
	for name, losses := range map[string]int{"after one loss": 1, "after two": 2} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w world) {
				lost, again := w.orders(1, time.Hour), w.orders(1, 2*time.Hour)
				for i := range again {
					again[i].Key += " again"
				}
				p := w.StartSponsor(w.T, w.TempDir(), nil)
				pay(p, lost)
				for range losses {
					p.Kill()
					p = w.StartSponsor(w.T, w.TempDir(), nil)
					must.Get(w.recover(p.Store))
					p.Accept(again...)
					p.Await(payments.Queued, payment.OrderRefused, again...)
					time.Sleep(10 * time.Second)
				}
				pay(p, lost)
				p.Await(payments.Failed, "reference_used", again...)
				p.ExpectHolds(shop, 2*dollar, dollar)
			})
		})
	}
}

func TestALostOrderWithoutANoteIsNotKeptOutByItsTwin(t *testing.T) {
	inWorld(t, func(w world) {
		lost, twin := w.signedTwice()
		c, _ := w.Connect()
		defer c.Close()
		must.Get(c.Submit(w.Context(), gatewaytest.Treasury, *lost[0].Request.Order))
		p := w.StartSponsor(w.T, w.loseAndRecover(alike("other")[:1]), nil)
		p.Accept(append(twin, lost...)...)
		p.Await(payments.Succeeded, "", lost...)
		p.Await(payments.Failed, "reference_used", twin...)
	})
}

func holdAll(_ context.Context, asked []payments.Candidate) (decisions []payments.Decision, _ error) {
	for _, c := range asked {
		decisions = append(decisions, payments.Decision{ID: c.ID, Action: payments.Hold})
	}
	return decisions, nil
}

// No gateway runs when it is paid, so no note can say so.
func TestAReplacedOrderThatWasPaidKeepsItsTransfer(t *testing.T) {
	inWorld(t, func(w world) {
		first, second := w.signedTwice()
		live, backup := w.backUpQueued(first)
		db := w.OpenStore(w.T, live)
		must.Get(db.Cancel(w.Context(), store.IDOf(first[0].Key)))
		db.Close()
		p := w.StartSponsor(w.T, live, holdAll)
		p.Accept(second...)
		p.Await(payments.Queued, "screening_hold", second...)
		time.Sleep(10 * time.Second)
		p.Kill()
		c, _ := w.Connect()
		defer c.Close()
		must.Get(c.Submit(w.Context(), gatewaytest.Treasury, *first[0].Request.Order))
		time.Sleep(time.Minute)

		p = w.StartSponsor(w.T, backup, nil)
		must.Get(w.recover(p.Store))
		p.Accept(second...)
		p.Await(payments.Succeeded, "", first...)
		p.Await(payments.Failed, "reference_used", second...)
	})
}

func TestALostPaymentKeepsItsLedgerReference(t *testing.T) {
	inWorld(t, func(w world) {
		paid, others := alike("paid")[:1], alike("other")
		paid[0].Request.LedgerReference = "INV-1"
		p := w.StartSponsor(w.T, w.loseAndRecover(paid), nil)
		for _, other := range []store.Submission{others[0], others[4]} { // a deposit, and an instant payment
			other.Request.LedgerReference = "INV-1"
			if err := p.AnswerTo(other); !errors.Is(err, payments.ReferenceInUse) {
				w.Errorf("%s gets %v", other.Key, err)
			}
		}
		time.Sleep(time.Minute)
		must.NoError(w, p.Store.Prune(w.Context(), time.Second))
		others = alike("later")
		others[0].Request.LedgerReference = "INV-1"
		pay(p, others[:1], paid) // After the retention, as without a loss, any new key shows the transfer.
	})
}

func TestAKeyThatShowedAnOlderTransferShowsItAgainAfterALoss(t *testing.T) {
	inWorld(t, func(w world) {
		older, later := alike("older")[:1], alike("later")[:1]
		older[0].Request.LedgerReference, later[0].Request.LedgerReference = "INV-1", "INV-1"
		p := w.start(w.TempDir())
		pay(p, older)
		time.Sleep(time.Minute)
		must.NoError(w, p.Store.Prune(w.Context(), time.Second))
		pay(p, later)
		before := p.Await(payments.Succeeded, "", later...)
		time.Sleep(5 * time.Second)
		p.Kill()
		p = w.start(w.recovered(w.TempDir()))
		pay(p, later, older)
		if after := p.Await(payments.Succeeded, "", later...); after.Source != before.Source {
			w.Errorf("%+v has become %+v", before, after)
		}
	})
}

func TestAnOrderThatShowedItsTwinsTransferKeepsIt(t *testing.T) {
	for name, isTwinFirst := range map[string]bool{"sent again first": false, "sent again last": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w world) {
				shown, twin := w.signedTwice()
				c, _ := w.Connect()
				defer c.Close()
				must.Get(c.Submit(w.Context(), gatewaytest.Treasury, *twin[0].Request.Order))
				p := w.showAndLose(shown)
				if isTwinFirst {
					pay(p, twin)
				}
				showAnothers(p, shown)
			})
		})
	}
}

func TestAnOrderThatShowedItsTwinsTransferKeepsItThroughTwoLosses(t *testing.T) {
	inWorld(t, func(w world) {
		shown, twin := w.signedTwice()
		c, _ := w.Connect()
		defer c.Close()
		must.Get(c.Submit(w.Context(), gatewaytest.Treasury, *twin[0].Request.Order))
		p := w.showAndLose(shown)
		showAnothers(p, shown)
		time.Sleep(time.Minute) // Its new notes are in a block by then.
		p.Kill()
		showAnothers(w.StartSponsor(w.T, w.recovered(w.TempDir()), nil), shown)
	})
}

func TestAnOrderThatWasBeingSentKeepsTheTransferOfTheOneThatItReplaced(t *testing.T) {
	inWorld(t, func(w world) {
		first, second := w.signedTwice()
		live, backup := w.backUpQueued(first)
		db := w.OpenStore(w.T, live)
		must.Get(db.Cancel(w.Context(), store.IDOf(first[0].Key)))
		db.Close()
		w.Sleep(5 * time.Minute) // An order of that age is looked at once a minute.
		p := w.StartSponsor(w.T, live, nil)
		time.Sleep(10 * time.Second)
		p.RefuseTransactions(true)
		p.Accept(second...)
		p.Await(payments.Sending, "", second...)
		c, _ := w.Connect()
		defer c.Close()
		must.Get(c.Submit(w.Context(), customer, *first[0].Request.Order))
		p.RefuseTransactions(false)
		p.Await(payments.Succeeded, "", second...)
		p.Kill()

		p = w.StartSponsor(w.T, backup, nil)
		must.Get(w.recover(p.Store))
		showAnothers(p, second)
		p.Await(payments.Failed, "reference_used", first...)
	})
}
