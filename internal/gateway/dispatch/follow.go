package dispatch

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/gateway/store"
	"trestle.example/trestle/internal/service"
)

const (
	// visitors is how many batches of one route are in memory at once.
	visitors = 3
	// reviewEvery spaces out the visits that may find nothing new, which a takeover, a pause or a paid debt calls for in every open batch.
	reviewEvery = 100 * time.Millisecond
	// retryAfter is how long a batch is left alone after a visit has failed.
	retryAfter = time.Second
)

// follower decides which open batch to visit next. Between visits it keeps about 200 bytes for a batch, and nothing for a member.
type follower struct {
	*leader
	mu     sync.Mutex
	open   []*followed // oldest first
	flying [len(store.Routes)]int
}

// followed is an open batch.
type followed struct {
	number int64
	route  store.Route
	findings
	isStale   bool // It has changed since its last visit began.
	restUntil time.Time
}

// findings are what a visit leaves behind.
type findings struct {
	watch      *client.Watch // nil once every member has ended, and until an inherited batch is reviewed
	isInFlight bool
}

// add starts to follow a batch. Of those that an earlier leader left, only the unsent are urgent: visiting them all at once would
// take the nodes and the database away from sealing.
func (f *follower) add(batch store.Batch, isInherited bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	b := &followed{number: batch.Number, route: batch.Route}
	if !isInherited && !batch.IsCarried {
		b.watch = f.tracker.NextBlock(batch.Route.Source())
	} else {
		b.isStale = slices.ContainsFunc(batch.Members, func(m store.Member) bool { return m.Progress.Status == payments.Sending })
	}
	f.open = append(f.open, b)
	f.update(b, findings{b.watch, isInFlight(batch.Members)})
	f.metrics.open.WithLabelValues(b.route.String()).Inc()
}

func (f *follower) update(b *followed, found findings) {
	if b.isInFlight {
		f.flying[b.route]--
	}
	if b.findings = found; b.isInFlight {
		f.flying[b.route]++
	}
	f.metrics.inFlight.WithLabelValues(b.route.String()).Set(float64(f.flying[b.route]))
}

// inFlight counts a route's batches that are waiting for a block.
func (f *follower) inFlight(route store.Route) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.flying[route]
}

// find returns an open batch, or nil.
func (f *follower) find(number int64) *followed {
	f.mu.Lock()
	defer f.mu.Unlock()
	if i := slices.IndexFunc(f.open, func(b *followed) bool { return b.number == number }); i >= 0 {
		return f.open[i]
	}
	return nil
}

func (f *follower) setStale(b *followed, isStale bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	b.isStale = isStale
}

// run visits batches until ctx ends. Each route has its own visitors, so that a ledger which is down holds up no route that can do without it.
func (f *follower) run(ctx context.Context) {
	var routes sync.WaitGroup
	defer routes.Wait()
	for _, route := range store.Routes {
		routes.Go(func() {
			again := service.NewWake()
			var reviewedAt time.Time
			service.Loop(ctx, f.options.Log.With("task", "follow", "route", route.String()), again, reviewEvery, func(ctx context.Context) error {
				moved, doubtful := f.due(route)
				if len(moved) == visitors {
					again.Poke()
				}
				if doubtful != nil && time.Since(reviewedAt) >= reviewEvery {
					moved, reviewedAt = append(moved, doubtful), time.Now()
				}
				return f.visitAll(ctx, moved)
			})
		})
	}
}

// due returns the next batches that a block has moved, and of the doubtful ones that which has waited longest.
// Those in flight come first, because sealing may wait for them.
func (f *follower) due(route store.Route) (moved []*followed, doubtful *followed) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var flying []*followed
	now := time.Now()
	for _, b := range f.open {
		if b.route != route || now.Before(b.restUntil) {
			continue
		}
		urgency := client.Doubtful
		if b.isStale {
			urgency = client.Moved
		} else if b.watch != nil {
			urgency = f.tracker.Due(b.watch, now)
		}
		switch {
		case urgency == client.Moved && b.isInFlight:
			flying = append(flying, b)
		case urgency == client.Moved && len(moved) < visitors:
			moved = append(moved, b)
		case urgency == client.Doubtful && (doubtful == nil || b.restUntil.Before(doubtful.restUntil)):
			doubtful = b
		}
	}
	moved = append(flying, moved...)
	return moved[:min(len(moved), visitors)], doubtful
}

func (f *follower) visitAll(ctx context.Context, batches []*followed) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	var visits errgroup.Group
	for _, b := range batches {
		f.setStale(b, false)
		visits.Go(func() error {
			found, err := f.visit(ctx, b.number)
			f.conclude(b, found, err)
			return err
		})
	}
	return visits.Wait()
}

func (f *follower) conclude(b *followed, found findings, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if b.restUntil = time.Now(); err != nil {
		b.isStale, b.restUntil = true, time.Now().Add(retryAfter)
		return
	}
	if f.update(b, found); found.watch == nil {
		f.open = slices.DeleteFunc(f.open, func(other *followed) bool { return other == b })
		f.metrics.open.WithLabelValues(b.route.String()).Dec()
	}
}
