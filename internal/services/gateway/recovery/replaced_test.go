package recovery_test

import (
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
)

// backUpSending returns the folders of a database that has an order in a batch which no node has taken, and of a copy.
func (w world) backUpSending(order []store.Submission) (live, backup string) {
	live = w.TempDir()
	p := w.StartSponsor(w.T, live, nil)
	time.Sleep(10 * time.Second)
	p.RefuseTransactions(true)
	p.Accept(order...)
	p.Await(payments.Sending, "", order...)
	p.Kill()
	p.Store.Close()
	return live, w.copyOf(live)
}

func (w world) submitElsewhere(order []store.Submission) {
	c, _ := w.Connect()
	defer c.Close()
	must.Get(c.Submit(w.Context(), customer, *order[0].Request.Order))
}

func TestAnOrderThatACopyHasInABatchTakesNoTransferOfItsReplacement(t *testing.T) {
	for name, isNoted := range map[string]bool{"after its failure was noted": true, "before any note": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w world) {
				first, second := w.orders(1, time.Minute)[1:2], w.orders(1, time.Hour)[1:2]
				second[0].Key = "second"
				live, backup := w.backUpSending(first)
				time.Sleep(2 * time.Minute)
				reason := "reference_used"
				if isNoted {
					p := w.StartSponsor(w.T, live, nil)
					p.Await(payments.Failed, payment.OrderExpired, first...)
					pay(p, second)
					p.Kill()
					reason = "reason_lost"
				} else {
					w.submitElsewhere(second)
				}

				for _, folder := range []string{backup, w.TempDir()} {
					p := w.StartSponsor(w.T, w.recovered(folder), nil)
					p.Accept(first...)
					time.Sleep(time.Minute)
					pay(p, second)
					p.Await(payments.Failed, reason, first...)
					p.ExpectHolds(shop, dollar, 0)
					p.Kill()
				}
			})
		})
	}
}

func TestAnOrderThatACopyHasInABatchKeepsItsOwnTransfer(t *testing.T) {
	inWorld(t, func(w world) {
		order := w.orders(1, time.Hour)[1:2]
		_, backup := w.backUpSending(order)
		w.submitElsewhere(order)
		db := w.OpenStore(w.T, w.recovered(backup))
		if got := must.Get(db.Get(w.Context(), store.IDOf(order[0].Key))); got.Status != payments.Sending {
			w.Errorf("the recovery has left it %s", got.Status)
		}
		db.Close()
		w.StartSponsor(w.T, backup, nil).Await(payments.Succeeded, "", order...)
	})
}
