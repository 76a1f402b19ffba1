package notify

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/plumbing/webhook"
	"trestle.example/trestle/internal/services/gateway/store"
)

const (
	leaseLife  = 5 * time.Second
	renewEvery = time.Second
	pollEvery  = 100 * time.Millisecond
	// eventsAtOnce is how many are sent before the position is saved, and so the most that a takeover repeats.
	eventsAtOnce = 4_000
	// eventsPerLane is about what fills a body of the default size. Fewer are not worth another connection.
	eventsPerLane = 50
)

// sender serves one webhook.
type sender struct {
	Config
	webhook.Retrier
	store    *store.Store
	replica  string
	receiver *webhook.Receiver
	lag      prometheus.Gauge
}

func (s *sender) watchLag(ctx context.Context) {
	for service.Sleep(ctx, renewEvery) {
		if lag, err := s.store.WebhookLag(ctx, s.Name); err == nil {
			s.lag.Set(lag.Seconds())
		}
	}
}

func (s *sender) run(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = service.Sleep(ctx, renewEvery) {
		feed, position, err := s.store.LeaseFeed(ctx, s.Name, s.replica, leaseLife)
		if err == nil {
			err = s.takeTurn(ctx, feed, position)
		}
		if !errors.Is(err, store.ErrNotLeader) && ctx.Err() == nil {
			s.Log.Warn("a webhook waits for the database", "error", err)
		}
	}
}

// takeTurn sends events until the lease cannot be renewed or the database fails, and returns the cause.
func (s *sender) takeTurn(ctx context.Context, feed *store.Feed, position int64) error {
	turn, end := context.WithCancelCause(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for service.Sleep(turn, renewEvery) {
			if err := feed.Renew(turn); err != nil {
				end(err)
			}
		}
	})
	end(s.follow(turn, feed, position))
	renewing.Wait()

	parting, cancel := context.WithTimeout(context.WithoutCancel(ctx), renewEvery)
	defer cancel()
	_ = feed.Resign(parting) // If this fails, the lease expires.
	return context.Cause(turn)
}

func (s *sender) follow(ctx context.Context, feed *store.Feed, position int64) error {
	for {
		next := time.Now().Add(pollEvery)
		events, err := s.store.Events(ctx, position, eventsAtOnce)
		if err == nil && len(events) > 0 {
			if err = s.send(ctx, events); err == nil {
				position = events[len(events)-1].Number
				err = feed.Save(ctx, position)
			}
		}
		if err != nil {
			return err
		}
		if len(events) < eventsAtOnce {
			service.Sleep(ctx, time.Until(next))
		}
	}
}

// send returns once the receiver has all the events, or ctx has ended. The events of one payment share a lane.
func (s *sender) send(ctx context.Context, events []payments.Event) error {
	lanes, laneOf := make([][]*payments.Event, min(s.Connections, 1+len(events)/eventsPerLane)), map[string]int{}
	for i := range events {
		id := events[i].Payment.ID
		if _, hasLane := laneOf[id]; !hasLane {
			laneOf[id] = len(laneOf) % len(lanes)
		}
		lanes[laneOf[id]] = append(lanes[laneOf[id]], &events[i])
	}
	var sending sync.WaitGroup
	for _, lane := range lanes {
		sending.Go(func() { s.sendInOrder(ctx, lane) })
	}
	sending.Wait()
	return ctx.Err()
}

func (s *sender) sendInOrder(ctx context.Context, events []*payments.Event) {
	for len(events) > 0 && ctx.Err() == nil {
		body := webhook.Body{MaxBytes: s.MaxBodyBytes}
		for len(events) > 0 && body.Add(events[0]) {
			events = events[1:]
		}
		s.Retry(ctx, func() error { return s.receiver.Post(ctx, body.Bytes(), time.Now()) })
	}
}
