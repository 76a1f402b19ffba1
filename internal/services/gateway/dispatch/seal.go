package dispatch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/store"
)

const (
	// pollEvery is how often a queue is read. Payments come through every replica, so only the database knows of them all.
	pollEvery = 50 * time.Millisecond
	// restFor is how long a queue is left alone after an attempt that moved nothing.
	restFor = 500 * time.Millisecond
)

var (
	forBlocks    = payments.Reason{Code: "ledger_busy", Message: "Earlier batches are still waiting for a block."}
	forNodes     = payments.Reason{Code: "ledger_unreachable", Message: "The gateway cannot read the ledgers."}
	forScreening = payments.Reason{Code: "screening_unavailable", Message: "The screening hook gives no valid answer."}
)

// sealFor seals the queues of one carrier, until ctx ends.
func (l *leader) sealFor(ctx context.Context, carrier Carrier) {
	var queues []*queue
	for _, route := range carrier.Routes() {
		queues = append(queues, &queue{leader: l, route: route, packing: packings[route], screen: screen{Screener: l.options.Screen}})
	}
	again := service.NewWake()
	service.Loop(ctx, l.options.Log.With("task", "seal"), again, pollEvery, func(ctx context.Context) (failures error) {
		for _, q := range queues {
			if time.Now().After(q.restUntil) {
				if q.failure = q.step(ctx, again); q.failure != nil {
					q.restUntil = time.Now().Add(restFor)
				}
			}
			if q.failure != nil {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", q.route, q.failure))
			}
		}
		return failures
	})
}

// queue is the sealing of one route.
type queue struct {
	*leader
	packing
	route  store.Route
	screen screen

	heldSince time.Time // when the first queued payment was seen, by this replica's clock
	restUntil time.Time
	failure   error            // of the last step
	waiting   *payments.Reason // as it is stored, if that is known
}

// step seals what is due. It pokes again if there may be more.
func (q *queue) step(term context.Context, again service.Wake) error {
	ctx, cancel := context.WithTimeout(term, stepTimeout)
	defer cancel()
	newest, blockTime := q.tracker.Pace(q.route.Source())
	if q.followers[q.route].inFlight() >= q.mostInFlight(blockTime) {
		return q.setWaiting(ctx, forBlocks)
	}
	began := time.Now()
	q.restUntil = began.Add(q.linger/4 - pollEvery/2) // A route that lingers is read less often.
	queued, err := q.term.Queued(ctx, q.route, q.page)
	if err != nil {
		return err
	} else if len(queued) == 0 {
		q.heldSince = time.Time{}
		return q.setWaiting(ctx, payments.Reason{})
	}
	isMore := len(queued) == q.page
	if q.heldSince = cmp.Or(q.heldSince, began); !q.heldSince.Before(q.cutOff(began, newest, blockTime)) {
		queued = queued[:len(queued)-len(queued)%q.full]
	}
	if len(queued) == 0 {
		return nil
	}
	// SECURITY: a payment that was made before the database was lost must not be planned again.
	found, queued, err := q.term.Adopt(ctx, queued)
	if err != nil {
		return q.afterFailedSeal(err)
	}
	q.take(term, false, found...)
	plan, err := q.plan(ctx, queued)
	if err != nil || len(found)+len(plan.Batches)+len(plan.Verdicts) == 0 {
		q.restUntil = time.Now().Add(restFor)
		return errors.Join(err, q.setWaiting(ctx, plan.Waiting))
	}
	sealed, err := q.term.Seal(ctx, plan.Batches, plan.Verdicts)
	if err != nil {
		return q.afterFailedSeal(err)
	}
	q.take(term, false, sealed...)
	q.metrics.noteSealed(q.route, plan, time.Since(began))
	if isMore {
		q.restUntil = time.Time{}
		again.Poke()
	} else {
		q.heldSince = began
	}
	return q.setWaiting(ctx, plan.Waiting)
}

func (q *queue) afterFailedSeal(err error) error {
	if errors.Is(err, store.ErrChanged) {
		return nil
	} else if !errors.Is(err, store.ErrStale) {
		q.end(fmt.Errorf("seal %s: %w", q.route, err)) // The commit may have happened, and only a new term reads the batches again.
	}
	return err
}

// plan screens some payments, and has the carrier judge those that pass. Its Waiting is set after an error too.
func (q *queue) plan(ctx context.Context, queued []store.Payment) (plan Plan, _ error) {
	allowed, verdicts, err := q.screen.sift(ctx, queued)
	if err != nil {
		q.metrics.screeningFailures.Inc()
		return Plan{Waiting: forScreening}, err
	}
	made, verdicts, err := q.spareMade(ctx, queued, verdicts)
	if err != nil {
		return Plan{Waiting: forNodes}, err
	}
	if len(allowed) > 0 {
		if plan, err = q.carriers[q.route].Plan(ctx, q.route, allowed); err != nil {
			return Plan{Waiting: forNodes}, err
		}
	}
	plan.Batches, plan.Verdicts = append(plan.Batches, made...), append(plan.Verdicts, verdicts...)
	return plan, nil
}

func (q *queue) setWaiting(ctx context.Context, reason payments.Reason) error {
	if q.waiting != nil && *q.waiting == reason {
		return nil
	}
	q.waiting = nil
	err := q.term.SetWaiting(ctx, q.route, reason)
	if err == nil {
		q.waiting = &reason
	}
	return err
}
