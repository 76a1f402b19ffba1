package recovery_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
)

func TestWhatARecoveryCancelsOutlivesTheNextLoss(t *testing.T) {
	inWorld(t, func(w world) {
		unwanted := alike("unwanted")[:1]
		_, backup := w.backUpQueued(unwanted)
		for _, folder := range []string{backup, w.TempDir()} {
			db := w.OpenStore(w.T, folder)
			must.Get(w.recoverWith(db, recovery.Config{Cancel: []string{unwanted[0].Key}})) // An empty database has nothing to cancel.
			db.Close()
			p := w.start(folder)
			p.Accept(unwanted...)
			p.Await(payments.Cancelled, "", unwanted...)
			p.ExpectHolds(shop, 0, 0)
			p.Kill()
		}
	})
}

func TestEndsOutliveLossesBetweenWhichNoReplicaRuns(t *testing.T) {
	inWorld(t, func(w world) {
		listed, denied := append(alike("listed")[:1], w.orders(1, time.Hour)[1]), alike("denied")[:1]
		live, backup := w.backUpQueued(listed)
		p := w.StartSponsor(w.T, live, func(ctx context.Context, asked []payments.Candidate) ([]payments.Decision, error) {
			return denyAll(ctx, slices.DeleteFunc(asked, func(c payments.Candidate) bool { return c.IdempotencyKey != denied[0].Key }))
		})
		p.Accept(denied...)
		p.Await(payments.Failed, payment.Denied, denied...)
		p.Kill()
		must.Get(w.recoverWith(w.OpenStore(w.T, backup), recovery.Config{Cancel: []string{listed[0].Key, listed[1].Key}}))

		p = w.StartSponsor(w.T, w.TempDir(), nil)
		must.Get(w.recover(p.Store))
		p.Accept(slices.Concat(listed, denied)...)
		p.Await(payments.Failed, "reason_lost", denied...)
		p.Await(payments.Cancelled, "", listed[0])
		p.Await(payments.Queued, payment.Cancelling, listed[1])
		p.ExpectHolds(shop, 0, 0)
	})
}

func TestTheNotesOfABatchThatARecoveryShutsOutAreLoggedLater(t *testing.T) {
	inWorld(t, func(w world) {
		held, folder := append(alike("held")[:1], w.orders(1, time.Hour)[1]), w.TempDir()
		p := w.StartSponsor(w.T, folder, holdAll)
		p.Accept(held[0])
		time.Sleep(10 * time.Second)
		p.RefuseTransactions(true)
		p.Accept(held[1])
		must.Get(p.Store.Cancel(w.Context(), store.IDOf(held[0].Key)))
		time.Sleep(5 * time.Second)
		p.Kill()
		p = w.StartSponsor(w.T, w.recovered(folder), holdAll)
		p.Await(payments.Cancelled, "", held[0])
		p.Kill()

		p = w.start(w.recovered(w.TempDir()))
		p.Accept(held[0])
		p.Await(payments.Cancelled, "", held[0])
		held[1].Key = "a copy"
		if err := p.AnswerTo(held[1]); !errors.Is(err, payments.ReferenceInUse) {
			w.Errorf("a copy of the order gets %v", err)
		}
	})
}

func TestADeniedOrderStaysWithheldThroughALoss(t *testing.T) {
	inWorld(t, func(w world) {
		denied := w.orders(1, time.Hour)
		p := w.StartSponsor(w.T, w.TempDir(), func(ctx context.Context, asked []payments.Candidate) ([]payments.Decision, error) {
			service.Sleep(ctx, 3*time.Second) // Their first notes go meanwhile.
			return denyAll(ctx, asked)
		})
		p.Accept(denied...)
		p.Await(payments.Queued, payment.Denied, denied...)
		time.Sleep(5 * time.Second)
		p.Kill()
		p = w.StartSponsor(w.T, w.recovered(w.TempDir()), nil)
		p.Accept(denied...)
		time.Sleep(time.Minute)
		p.Await(payments.Queued, payment.Denied, denied...)
	})
}

func TestAnEndThatWasNeverShownGivesWayToOneThatWas(t *testing.T) {
	inWorld(t, func(w world) {
		one := alike("one")[:1]
		_, backup := w.backUpQueued(one)
		db := w.OpenStore(w.T, backup)
		db.RequireWitness()
		must.Get(db.Cancel(w.Context(), store.IDOf(one[0].Key))) // No replica runs, so no ledger hears of it.
		db.Close()

		p := w.StartSponsor(w.T, w.TempDir(), denyAll)
		p.Accept(one...)
		p.Await(payments.Failed, payment.Denied, one...)
		p.Kill()

		p = w.start(w.recovered(backup))
		p.Await(payments.Failed, "reason_lost", one...)
		time.Sleep(time.Minute)
		for _, event := range must.Get(p.Store.Events(w.Context(), 0, 100)) {
			if event.Payment.Status == payments.Cancelled {
				w.Errorf("event %d says that it was cancelled", event.Number)
			}
		}
	})
}
