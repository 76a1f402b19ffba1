package recovery_test

import (
	"testing"
	"time"

	"trestle.example/trestle/internal/services/gateway/gatewaytest"
)

// No link has followed the acceptance, so nothing outside the lost disk knows of it.
func TestWhatASnapshotLacksUnnoticedIsPaidOnceWhenItIsSentAgain(t *testing.T) {
	inWorld(t, func(w world) {
		live, snapshot := w.backUpQueued()
		db := w.OpenStore(w.T, live)
		if _, err := db.Accept(w.Context(), alike("lost")); err != nil {
			w.Fatal(err)
		}
		db.Close()

		p := w.start(snapshot)
		time.Sleep(2 * gatewaytest.AshgroveBlockTime)
		pay(p, alike("lost"))
		pay(p, alike("lost"))
		p.ExpectHolds(shop, 2*dollar, 4*dollar)
	})
}
