package recovery_test

import (
	"errors"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
)

func TestDailyLimitsAreClosedOnTheDayOfARecovery(t *testing.T) {
	inWorld(t, func(w world) {
		paid, fresh := alike("paid"), alike("fresh")
		for _, some := range [][]store.Submission{paid, fresh[:2]} {
			for i := range some {
				some[i].Daily.Amount = 1_000 * dollar
			}
		}
		db := w.OpenStore(w.T, w.loseAndRecover(paid))
		accept := func(one store.Submission) error {
			return must.Get(db.Accept(w.Context(), []store.Submission{one}))[0].Err
		}
		must.NoError(w, errors.Join(accept(paid[0]), accept(fresh[2]))) // A repeat, and a key without limits.
		if err := accept(fresh[0]); !errors.Is(err, payments.Unavailable) {
			w.Fatalf("a new payment gets %v", err)
		}
		must.Get(w.recoverWith(db, recovery.Config{PayQueued: true, OpenLimits: true}))
		must.NoError(w, accept(fresh[0]))
		must.Get(w.recoverWith(db, recovery.Config{PayQueued: true}))
		if err := accept(fresh[1]); !errors.Is(err, payments.Unavailable) {
			w.Fatalf("after another recovery, a new payment gets %v", err)
		}
		w.Sleep(24 * time.Hour)
		must.NoError(w, accept(fresh[1]))
	})
}
