package recovery_test

import (
	"errors"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
)

// refusalsOf sends some requests that pass a limit, and returns how many are refused for good.
func (w world) refusalsOf(p *gatewaytest.Payer, name string, wantsRepeat bool) (count int) {
	over := alike(name)
	for i := range over {
		over[i].Daily.Amount = 1
	}
	for _, answer := range must.Get(p.Store.Accept(w.Context(), over)) {
		if refused, is := errors.AsType[*store.RefusedError](answer.Err); is && refused.Code == payments.LimitExceeded && refused.IsRepeat == wantsRepeat {
			count++
		} else if !errors.Is(answer.Err, store.ErrRefusalPending) {
			w.Fatalf("a request over its limit gets %v", answer.Err)
		}
	}
	return count
}

// refuse returns at the first moment at which all of some requests have been refused.
func (w world) refuse(p *gatewaytest.Payer, name string) {
	for deadline := time.Now().Add(time.Minute); w.refusalsOf(p, name, false) == 0; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.Fatal("the refusals stay pending")
		}
	}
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
		if w.refusalsOf(p, "over", true) == 0 {
			w.Error("a repeat is not refused at once")
		}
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
		p.Cut(20 * time.Second)
		for range 10 {
			if time.Sleep(time.Second); w.refusalsOf(p, "over", false) > 0 {
				w.Fatal("a caller is refused, and no ledger can know of that")
			}
		}
		for _, answer := range must.Get(p.Store.Accept(w.Context(), alike("over"))) {
			if !errors.Is(answer.Err, store.ErrRefusalPending) {
				w.Errorf("once the cause has passed, the key gets %v", answer.Err)
			}
		}
		w.refuse(p, "over")
		p.Kill()
		must.NoError(w, w.sendAgain(w.TempDir(), "over"))
	})
}

// The keys are acknowledged, lost, and refused when they come again. A backup then brings their payments back.
func TestABackupPaysNoKeyThatWasRefusedLater(t *testing.T) {
	inWorld(t, func(w world) {
		_, backup := w.backUpQueued(alike("over"))
		empty := w.TempDir()
		db := w.OpenStore(w.T, empty)
		must.Get(w.recoverWith(db, recovery.Config{OpenLimits: true}))
		db.Close()
		p := w.start(empty)
		w.refuse(p, "over")
		p.Kill()

		db = w.OpenStore(w.T, backup)
		must.Get(w.recover(db))
		db.Close()
		p = w.start(backup)
		p.Await(payments.Cancelled, "", alike("over")...)
	})
}
