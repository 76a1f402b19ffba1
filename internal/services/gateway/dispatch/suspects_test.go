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

func TestAPaymentAmidHundredsOnWhichTheHookTimesOutGetsItsOwnAnswer(t *testing.T) {
	inWorld(t, func(w *world) {
		w.screen = func(ctx context.Context, candidates []payments.Candidate) ([]payments.Decision, error) {
			if slices.ContainsFunc(candidates, func(c payments.Candidate) bool { return c.Reference == "odd" }) {
				service.Sleep(ctx, 5*time.Second)
				return nil, context.DeadlineExceeded
			}
			return screenBy(func(c payments.Candidate) payments.Action { return payments.Action(c.Reference) })(ctx, candidates)
		}
		requests := slices.Repeat([]payments.Request{instant("odd")}, 600)
		requests[1], requests[300], requests[301], requests[302] = instant("allow"), instant("allow"), instant("deny"), instant("hold")
		ids := w.accept(requests...)
		w.start("a")
		w.await(20*time.Second, payments.Succeeded, "", ids[1], ids[300])
		w.await(time.Second, payments.Queued, "screening_hold", ids[302])
		w.await(30*time.Second, payments.Failed, "screening_denied", ids[301])
		w.await(0, payments.Queued, "screening_unavailable", ids[0], ids[599])
	})
}
