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
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/dispatch"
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

func TestAPaymentAmidHundredsThatTheHookHoldsGetsItsOwnAnswer(t *testing.T) {
	inWorld(t, func(w *world) {
		w.screen = screenBy(func(c payments.Candidate) payments.Action { return payments.Action(c.Reference) })
		requests := slices.Repeat([]payments.Request{instant("hold")}, 600)
		requests[1], requests[300], requests[301] = instant("allow"), instant("allow"), instant("deny")
		ids := w.accept(requests...)
		w.start("a")
		w.await(20*time.Second, payments.Succeeded, "", ids[1], ids[300])
		w.await(time.Second, payments.Failed, "screening_denied", ids[301])
		w.await(0, payments.Queued, "screening_hold", ids[0], ids[599])

		must.Get(w.db.Decide(w.Context(), ids[0], payments.Decision{Action: payments.Allow}))
		must.Get(w.db.Decide(w.Context(), ids[599], payments.Decision{Action: payments.Deny}))
		w.await(20*time.Second, payments.Succeeded, "", ids[0])
		w.await(0, payments.Failed, "screening_denied", ids[599])
	})
}

func TestOnePaymentThatHangsTheHookIsFoundAmidHundreds(t *testing.T) {
	inWorld(t, func(w *world) {
		w.screen = func(ctx context.Context, candidates []payments.Candidate) ([]payments.Decision, error) {
			if slices.ContainsFunc(candidates, func(c payments.Candidate) bool { return c.Reference == "odd" }) {
				service.Sleep(ctx, 5*time.Second)
				return nil, context.DeadlineExceeded
			}
			return screenBy(func(payments.Candidate) payments.Action { return payments.Allow })(ctx, candidates)
		}
		requests := slices.Repeat([]payments.Request{instant("")}, 600)
		requests[0] = instant("odd")
		ids := w.accept(requests...)
		w.start("a")
		w.await(90*time.Second, payments.Succeeded, "", ids[1:]...)
		w.await(0, payments.Queued, "screening_unavailable", ids[0])
	})
}

// hookWithWorkers takes a second for any list but the empty one, in order of arrival, and finishes requests whose callers have left.
// It fails those lists while its vendor is down.
func hookWithWorkers(workers int, vendorIsBack time.Time) dispatch.Screener {
	var mu sync.Mutex
	freeAt := slices.Repeat([]time.Time{time.Now()}, workers)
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

// fault is that of a hook with some workers, which at first fails or hangs.
type fault struct {
	workers          int
	errors, timeouts time.Duration
	hidesQueue       bool
}

// payAfter has 600 payments meet a fault, and returns an error if they hold up a later one. If not, all must succeed within a minute.
func (w *world) payAfter(f fault) error {
	ids := w.accept(slices.Repeat([]payments.Request{instant("")}, 600)...)
	if w.screen = hangingUntil(time.Now().Add(f.timeouts), hookWithWorkers(f.workers, time.Now().Add(f.errors))); f.hidesQueue {
		w.screen = withEmptyListsFirst(w.screen)
	}
	w.start("a")
	time.Sleep(max(f.errors, f.timeouts, 8*time.Second) + 7*time.Second)
	later := w.accept(instant(""))
	if time.Sleep(10 * time.Second); w.get(later[0]).Status == payments.Queued {
		return errors.New("a later payment is still queued")
	}
	w.await(time.Minute, payments.Succeeded, "", append(ids, later...)...)
	return nil
}

func TestAHookWithFewWorkersIsNotSwampedAfterAShortFault(t *testing.T) {
	for name, f := range map[string]fault{
		"errors":                                   {workers: 20, errors: time.Second},
		"errors, and empty lists need no worker":   {workers: 20, errors: time.Second, hidesQueue: true},
		"errors, and two workers":                  {workers: 2, errors: 3 * time.Second},
		"timeouts":                                 {workers: 20, timeouts: 8 * time.Second},
		"timeouts, and empty lists need no worker": {workers: 20, timeouts: 8 * time.Second, hidesQueue: true},
		"longer timeouts, and two workers":         {workers: 2, timeouts: 20 * time.Second, hidesQueue: true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) { must.NoError(w, w.payAfter(f)) })
		})
	}
}

// startWith has one payment allowed and sent, before a hook takes over.
func (w *world) startWith(later func() dispatch.Screener) {
	var hook atomic.Pointer[dispatch.Screener]
	hook.Store(new(dispatch.Screener(screenBy(func(payments.Candidate) payments.Action { return payments.Allow }))))
	w.screen = func(ctx context.Context, candidates []payments.Candidate) ([]payments.Decision, error) {
		return (*hook.Load())(ctx, candidates)
	}
	w.start("a")
	w.await(time.Minute, payments.Succeeded, "", w.accept(instant("sent"))...)
	hook.Store(new(later()))
}

func TestAHookThatHasAllowedAPaymentIsNotSwampedAfterTimeouts(t *testing.T) {
	inWorld(t, func(w *world) {
		w.startWith(func() dispatch.Screener {
			return withEmptyListsFirst(hangingUntil(time.Now().Add(12*time.Second), hookWithWorkers(2, time.Now())))
		})
		ids := w.accept(slices.Repeat([]payments.Request{instant("")}, 600)...)
		time.Sleep(19 * time.Second)
		w.await(15*time.Second, payments.Succeeded, "", w.accept(instant(""))...)
		w.await(time.Minute, payments.Succeeded, "", ids...)
	})
}

func TestAPaymentAmidThoseThatHangGetsItsAnswerFromAHookThatRefusesSentOnes(t *testing.T) {
	inWorld(t, func(w *world) {
		w.startWith(func() dispatch.Screener {
			return func(ctx context.Context, candidates []payments.Candidate) ([]payments.Decision, error) {
				if slices.ContainsFunc(candidates, func(c payments.Candidate) bool { return c.Reference == "odd" }) {
					service.Sleep(ctx, 5*time.Second)
					return nil, context.DeadlineExceeded
				} else if len(candidates) > 0 && candidates[0].Reference == "sent" {
					return nil, errors.New("that invoice is paid")
				}
				return screenBy(func(payments.Candidate) payments.Action { return payments.Allow })(ctx, candidates)
			}
		})
		requests := slices.Repeat([]payments.Request{instant("odd")}, 200)
		requests[199] = instant("")
		w.await(30*time.Second, payments.Succeeded, "", w.accept(requests...)[199])
	})
}

func TestAHookThatComesBackAmidLoneRequestsIsNotSwamped(t *testing.T) {
	for _, timeouts := range []time.Duration{6800 * time.Millisecond, 12 * time.Second} {
		t.Run(timeouts.String(), func(t *testing.T) {
			inWorld(t, func(w *world) { must.NoError(w, w.payAfter(fault{workers: 2, timeouts: timeouts, hidesQueue: true})) })
		})
	}
}

// hangingOnOdd gives every other payment the action in its reference.
func hangingOnOdd(ctx context.Context, candidates []payments.Candidate) ([]payments.Decision, error) {
	if slices.ContainsFunc(candidates, func(c payments.Candidate) bool { return c.Reference == "odd" }) {
		service.Sleep(ctx, 5*time.Second)
		return nil, context.DeadlineExceeded
	}
	return screenBy(func(c payments.Candidate) payments.Action { return payments.Action(c.Reference) })(ctx, candidates)
}

func TestAPaymentAmidHundredsOnWhichTheHookTimesOutGetsItsOwnAnswer(t *testing.T) {
	inWorld(t, func(w *world) {
		w.screen = hangingOnOdd
		requests := slices.Repeat([]payments.Request{instant("odd")}, 600)
		requests[1], requests[300], requests[301], requests[302] = instant("allow"), instant("allow"), instant("deny"), instant("hold")
		ids := w.accept(requests...)
		w.start("a")
		time.Sleep(20 * time.Second)
		w.await(0, payments.Succeeded, "", ids[1], ids[300])
		w.await(0, payments.Failed, "screening_denied", ids[301])
		w.await(0, payments.Queued, "screening_hold", ids[302])
	})
}

func TestGoodPaymentsAreFoundWhereverTheyAreAmongThoseThatHang(t *testing.T) {
	for name, isGood := range map[string]func(int) bool{
		"the middle one": func(i int) bool { return i == 333 },
		"one in ten":     func(i int) bool { return i%10 == 9 },
		"two in three":   func(i int) bool { return i%3 != 0 },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.startWith(func() dispatch.Screener { return hangingOnOdd })
				requests := slices.Repeat([]payments.Request{instant("odd")}, 600)
				for i := range requests {
					if isGood(i) {
						requests[i] = instant("allow")
					}
				}
				ids := w.accept(requests...)
				time.Sleep(20 * time.Second)
				for i, id := range ids {
					if isGood(i) {
						w.await(0, payments.Succeeded, "", id)
					}
				}
			})
		})
	}
}
