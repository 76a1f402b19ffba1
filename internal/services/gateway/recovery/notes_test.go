package recovery_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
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
		p.Await(payments.Failed, store.Denied, denied...)
		p.Kill()
		must.Get(w.recoverWith(w.OpenStore(w.T, backup), recovery.Config{Cancel: []string{listed[0].Key, listed[1].Key}}))

		p = w.StartSponsor(w.T, w.TempDir(), nil)
		must.Get(w.recover(p.Store))
		p.Accept(slices.Concat(listed, denied)...)
		p.Await(payments.Failed, "reason_lost", denied...)
		p.Await(payments.Cancelled, "", listed[0])
		p.Await(payments.Queued, store.Cancelling, listed[1])
		p.ExpectHolds(shop, 0, 0)
	})
}
