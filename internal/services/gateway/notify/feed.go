package notify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/plumbing/webhook"
	"trestle.example/trestle/internal/services/gateway/store"
)

const (
	leaseLife  = 5 * time.Second
	renewEvery = time.Second
)

// hook serves one webhook whenever this replica has its lease.
type hook struct {
	*Notifier
	Config
	sender *webhook.Sender
}

func (h *hook) run(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = service.Sleep(ctx, renewEvery) {
		feed, err := h.db.LeaseFeed(ctx, h.Name, h.replica, leaseLife)
		if err == nil {
			err = h.takeTurn(ctx, feed)
		}
		if !errors.Is(err, store.ErrNotLeader) && ctx.Err() == nil {
			h.waiting.Do(func() { h.log.Warn("webhooks wait for the database", "error", err) })
		}
	}
}

// takeTurn sends events until the lease cannot be renewed, and returns the cause.
func (h *hook) takeTurn(ctx context.Context, feed *store.Feed) (err error) {
	turn, end := context.WithCancel(ctx)
	var sending sync.WaitGroup
	sending.Go(func() { h.sender.Run(turn, source{feed, h.events, h.Config, h.overdueAfter}) })
	for err == nil && service.Sleep(ctx, renewEvery) {
		err = feed.Renew(ctx)
	}
	end()
	sending.Wait()

	parting, cancel := context.WithTimeout(context.WithoutCancel(ctx), renewEvery)
	defer cancel()
	_ = feed.Resign(parting) // If this fails, the lease expires.
	return err
}

// source is a webhook.Source and a webhook.Keeper. Its rounds need no salt, since no two events have one number.
type source struct {
	*store.Feed
	events       *stream
	config       Config
	overdueAfter time.Duration
}

// Next implements webhook.Source.
func (s source) Next(ctx context.Context, most int) (round webhook.Round, _ error) {
	position, begun := s.Position()
	events, err := s.events.after(ctx, position, cmp.Or(begun, most), begun != 0)
	if errors.Is(err, store.ErrPruned) {
		return round, cmp.Or(s.Save(ctx, 0), fmt.Errorf("events after %d were pruned before the webhook received them", position))
	} else if err != nil || len(events) == 0 {
		return round, err
	}
	count, last := len(events), events[len(events)-1].number
	if events = slices.DeleteFunc(events, func(e *encoded) bool { return e.account != s.config.Account && !s.config.hasAllAccounts }); len(events) == 0 {
		if err := s.Save(ctx, last); err != nil || count < most {
			return round, err
		}
		return s.Next(ctx, most)
	}
	if count != begun {
		if err := s.Begin(ctx, count); err != nil {
			return round, err
		}
	}
	subjects := make([]string, len(events))
	for i := range events {
		subjects[i] = events[i].Subject
	}
	behind, err := s.Behind(ctx, subjects)
	if err != nil {
		return round, err
	}
	round.Events, round.Overdue = make([]webhook.Event, len(events)), events[0].created.Add(s.overdueAfter)
	for i := range events {
		round.Events[i] = events[i].Event
		round.Events[i].IsBehind = behind.Bit(i) == 1
	}
	round.DoneExcept = func(ctx context.Context, aside []webhook.Kept) error { return s.SaveExcept(ctx, last, aside) }
	return round, nil
}
