package recovery_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/testrig/knownbug"
)

// loseAndRecover has some orders paid, and returns the folder of an empty database that has been recovered since.
func (w world) loseAndRecover(orders []store.Submission) string {
	p, folder := w.StartSponsor(w.T, w.TempDir(), nil), w.TempDir()
	pay(p, orders)
	p.Kill()
	db := w.OpenStore(w.T, folder)
	defer db.Close()
	must.Get(w.recover(db))
	return folder
}

func TestAPaidOrderIsNotScreenedAgainAfterARecovery(t *testing.T) {
	inWorld(t, func(w world) {
		paid := w.orders(1, time.Hour)
		pay(w.StartSponsor(w.T, w.loseAndRecover(paid), func(context.Context, []payments.Candidate) ([]payments.Decision, error) {
			w.Error("the hook is asked")
			return nil, nil
		}), paid)
	})
}

func TestThePaidKeyOfALostOrderTakesNoOtherOrder(t *testing.T) {
	inWorld(t, func(w world) {
		paid, other := w.orders(1, time.Hour)[:1], w.orders(2, time.Hour)[:1]
		other[0].Key = paid[0].Key
		var found error
		if must.Get(w.OpenStore(w.T, w.loseAndRecover(paid)).Accept(w.Context(), other))[0].Err == nil {
			found = errors.New("it is accepted")
		}
		knownbug.Expect(w, "yard-12b", "is accepted", found)
	})
}
