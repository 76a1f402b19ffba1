package dispatch_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/service"
)

func TestHundredsOfPaymentsOnWhichTheHookTimesOutHoldUpNoDeferredOne(t *testing.T) {
	inWorld(t, func(w *world) {
		var wasHeld atomic.Bool
		w.screen = func(ctx context.Context, candidates []payments.Candidate) (decisions []payments.Decision, _ error) {
			for i := range candidates {
				decision := payments.Decision{ID: candidates[i].ID, Action: payments.Allow, RetryAfter: 2}
				if candidates[i].Reference == "odd" {
					service.Sleep(ctx, 5*time.Second)
					return nil, context.DeadlineExceeded
				} else if candidates[i].Reference == "once" && !wasHeld.Swap(true) {
					decision.Action = payments.Hold
				}
				decisions = append(decisions, decision)
			}
			return decisions, nil
		}
		w.accept(slices.Repeat([]payments.Request{instant("odd")}, 400)...)
		w.start("a")
		time.Sleep(30 * time.Second)
		w.await(30*time.Second, payments.Succeeded, "", w.accept(instant("once"))...)
		w.await(30*time.Second, payments.Succeeded, "", w.accept(instant(""), instant("odd"))[0])
	})
}
