package recovery_test

import (
	"testing"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/recovery"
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
