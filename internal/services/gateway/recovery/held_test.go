package recovery_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/store"
)

func holdForAnHour(_ context.Context, candidates []payments.Candidate) (decisions []payments.Decision, _ error) {
	for i := range candidates {
		decisions = append(decisions, payments.Decision{ID: candidates[i].ID, Action: payments.Hold, RetryAfter: 3_600})
	}
	return decisions, nil
}

func TestAPaymentThatTheBackupHoldsIsShownPaidAfterARecovery(t *testing.T) {
	inWorld(t, func(w world) {
		live, held := w.TempDir(), slices.Concat(gatewaytest.Payments("held", 1, store.Deposits, shop, dollar), w.orders(1, 2*time.Hour))
		p := w.StartSponsor(w.T, live, holdForAnHour)
		p.Accept(held...)
		p.Await(payments.Queued, "screening_hold", held...)
		p.Kill()
		backup := w.copyOf(live)

		p = w.StartSponsor(w.T, live, holdForAnHour)
		for _, one := range held {
			must.Get(p.Store.Decide(w.Context(), store.IDOf(one.Key), payments.Decision{Action: payments.Allow}))
		}
		p.Await(payments.Succeeded, "", held...)
		p.Kill()
		w.StartSponsor(w.T, w.recovered(backup), holdForAnHour).Await(payments.Succeeded, "", held...)
	})
}
