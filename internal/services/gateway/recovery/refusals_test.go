package recovery_test

import (
	"errors"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/testrig/knownbug"
)

func (w world) refuse(p *gatewaytest.Payer, name string) {
	over := alike(name)
	for i := range over {
		over[i].Daily.Amount = 1
	}
	w.expectRefusals(p, store.ErrLimit, over)
}

// sendAgain recovers a database, and returns an error unless that still refuses some keys, in both spellings.
func (w world) sendAgain(folder, name string) error {
	db := w.OpenStore(w.T, folder)
	defer db.Close()
	must.Get(w.recover(db))
	again := alike(name)
	again[0].Key = store.Spellings(again[0].Key)[1]
	for _, answer := range must.Get(db.Accept(w.Context(), again)) {
		if _, isRefused := errors.AsType[*store.RefusedError](answer.Err); !isRefused {
			return errors.Join(errors.New("a refused key is taken for a new one"), answer.Err)
		}
	}
	return nil
}

func TestARefusalOutlivesTheDatabase(t *testing.T) {
	inWorld(t, func(w world) {
		live, backup := w.backUpQueued()
		p := w.start(live)
		w.refuse(p, "over")
		time.Sleep(5 * time.Second)
		p.Kill()

		p = w.start(backup)
		w.expectStale(p) // The refusals are all that it lacks.
		p.Kill()
		must.NoError(w, w.sendAgain(backup, "over"))
		must.NoError(w, w.sendAgain(w.TempDir(), "over"))
	})
}

func TestARefusalOfTheLastMomentsOutlivesTheDatabase(t *testing.T) {
	inWorld(t, func(w world) {
		p := w.start(w.TempDir())
		p.Cut(time.Hour)
		w.refuse(p, "over")
		p.Kill()
		knownbug.Expect(w, "open-5c", "taken for a new one", w.sendAgain(w.TempDir(), "over"))
	})
}
