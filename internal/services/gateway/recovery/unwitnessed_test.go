package recovery_test

import (
	"errors"
	"testing"
	"time"

	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/testrig/knownbug"
)

func TestASnapshotIsNoticedThoughNoLinkFollowedItsLastAcceptance(t *testing.T) {
	inWorld(t, func(w world) {
		live, snapshot := w.backUpQueued()
		db := w.OpenStore(w.T, live)
		if _, err := db.Accept(w.Context(), alike("lost")); err != nil {
			w.Fatal(err)
		}
		db.Close()

		p := w.start(snapshot)
		time.Sleep(2 * gatewaytest.AshgroveBlockTime)
		var found error
		if _, err := p.Store.Accept(w.Context(), alike("later")); err == nil {
			found = errors.New("the old database accepts payments")
		}
		knownbug.Expect(w, "ops-4b", "accepts payments", found)
	})
}
