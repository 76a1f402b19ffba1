package dispatch_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/dispatch"
	"trestle.example/trestle/internal/testrig/knownbug"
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

// hookWithWorkers has 20. It takes a second for any list but the empty one, in order of arrival, and finishes requests whose callers have left.
// It fails those lists while its vendor is down.
func hookWithWorkers(vendorIsBack time.Time) dispatch.Screener {
	var mu sync.Mutex
	freeAt := slices.Repeat([]time.Time{time.Now()}, 20)
	return func(ctx context.Context, candidates []payments.Candidate) ([]payments.Decision, error) {
		if len(candidates) > 0 && time.Now().Before(vendorIsBack) {
			return nil, errors.New("the vendor is down")
		}
		mu.Lock()
		slices.SortFunc(freeAt, time.Time.Compare)
		takes := max(time.Until(freeAt[0]), 0) + time.Duration(min(len(candidates), 1))*time.Second
		freeAt[0] = time.Now().Add(takes)
		mu.Unlock()
		if service.Sleep(ctx, min(takes, 5*time.Second)); takes > 5*time.Second {
			return nil, context.DeadlineExceeded
		}
		return screenBy(func(payments.Candidate) payments.Action { return payments.Allow })(ctx, candidates)
	}
}

// withEmptyListsFirst answers an empty list without a worker.
func withEmptyListsFirst(hook dispatch.Screener) dispatch.Screener {
	return func(ctx context.Context, candidates []payments.Candidate) ([]payments.Decision, error) {
		if len(candidates) == 0 {
			return nil, nil
		}
		return hook(ctx, candidates)
	}
}

// hangingUntil times out on all but empty lists until some time.
func hangingUntil(end time.Time, hook dispatch.Screener) dispatch.Screener {
	return func(ctx context.Context, candidates []payments.Candidate) ([]payments.Decision, error) {
		if len(candidates) > 0 && time.Now().Before(end) {
			service.Sleep(ctx, 5*time.Second)
			return nil, context.DeadlineExceeded
		}
		return hook(ctx, candidates)
	}
}

// payAfterFault has 600 payments meet a hook's fault, and returns an error if they hold up a later one.
func (w *world) payAfterFault(hook dispatch.Screener) (err error) {
	ids := w.accept(slices.Repeat([]payments.Request{instant("")}, 600)...)
	w.screen = hook
	w.start("a")
	time.Sleep(15 * time.Second)
	later := w.accept(instant(""))
	if time.Sleep(10 * time.Second); w.get(later[0]).Status == payments.Queued {
		err = errors.New("a later payment is still queued")
	}
	time.Sleep(30 * time.Second)
	w.await(90*time.Second, payments.Succeeded, "", append(ids, later...)...)
	return err
}

func TestAHookWithFewWorkersIsNotSwampedAfterAShortFault(t *testing.T) {
	failing := func() dispatch.Screener { return hookWithWorkers(time.Now().Add(time.Second)) }
	for name, hook := range map[string]func() dispatch.Screener{
		"errors":                                 failing,
		"errors, and empty lists need no worker": func() dispatch.Screener { return withEmptyListsFirst(failing()) },
		"timeouts":                               hookThatHangsAtFirst,
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				if err := w.payAfterFault(hook()); err != nil {
					w.Fatal(err)
				}
			})
		})
	}
}

func hookThatHangsAtFirst() dispatch.Screener {
	return hangingUntil(time.Now().Add(8*time.Second), hookWithWorkers(time.Now()))
}

func TestAHookThatHidesItsQueueIsNotSwampedAfterTimeouts(t *testing.T) {
	inWorld(t, func(w *world) {
		knownbug.Expect(w, "dock-1b", "still queued", w.payAfterFault(withEmptyListsFirst(hookThatHangsAtFirst())))
	})
}
