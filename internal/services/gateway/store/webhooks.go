package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"trestle.example/trestle/client/payments"
)

// ErrEventsLost means that a webhook's position is behind the events that are kept.
var ErrEventsLost = errors.New("events were pruned before the webhook received them")

// AddWebhooks has events kept until each of some webhooks has received them. A new one starts at the oldest that is kept.
func (s *Store) AddWebhooks(ctx context.Context, names []string) error {
	return s.write(ctx, func(t *session) error {
		for _, name := range names {
			put(&t.state.Webhooks, name, t.state.Webhooks[name])
		}
		return nil
	})
}

// Webhooks names all those for which events are kept.
func (s *Store) Webhooks(ctx context.Context) ([]string, error) {
	return reading(ctx, s, func(t *session) ([]string, error) { return slices.Sorted(maps.Keys(t.state.Webhooks)), nil })
}

// ForgetWebhook stops keeping events for a webhook, unless a replica is serving it.
func (s *Store) ForgetWebhook(ctx context.Context, name string) error {
	return s.write(ctx, func(t *session) error {
		if _, isKnown := t.state.Webhooks[name]; !isKnown {
			return fmt.Errorf("the database has no webhook %q; it has %q", name, slices.Sorted(maps.Keys(t.state.Webhooks)))
		}
		if held := t.state.Leases[feeding(name)]; held.lastsAt(t.now) {
			return fmt.Errorf("%s still sends to the webhook %q; remove it from every replica's file, and restart them first", held.Replica, name)
		}
		t.exec("DELETE FROM gateway_aside WHERE webhook = $1", shortOfText(name))
		t.exec("DELETE FROM gateway_aside_subjects WHERE webhook = $1", shortOfText(name))
		delete(t.state.Webhooks, name)
		delete(t.state.Rounds, name)
		delete(t.state.Behind, name)
		delete(t.state.Leases, feeding(name))
		return nil
	})
}

func feeding(webhook string) string { return "webhook " + webhook }

// Feed is one replica's turn to send a webhook's events.
type Feed struct {
	holder
	name string
}

// LeaseFeed begins a turn. It returns ErrNotLeader during another turn.
func (s *Store) LeaseFeed(ctx context.Context, name, replica string, life time.Duration) (*Feed, error) {
	feed := &Feed{name: name}
	if err := feed.take(ctx, s, feeding(name), replica, life); err != nil {
		return nil, err
	}
	return feed, nil
}

// Begin returns the next events that the webhook has not received. Until the next Save it returns the same ones, on any replica.
// It returns ErrEventsLost once if some are gone.
func (f *Feed) Begin(ctx context.Context, limit int) ([]payments.Event, error) {
	now, err := reading(ctx, f.store, func(t *session) (state, error) { return t.state, nil })
	position := max(now.Webhooks[f.name], now.PrunedEvent)
	if last := now.Webhooks[f.name]; last != 0 && last < position {
		return nil, cmp.Or(f.Save(ctx, position), fmt.Errorf("%w: those after %d, up to %d", ErrEventsLost, last, position))
	}
	if err != nil || position >= now.LastEvent {
		return nil, err
	}
	events, err := f.store.Events(ctx, position, cmp.Or(now.Rounds[f.name], limit))
	if len(events) == 0 {
		return nil, err
	}
	return events, f.write(ctx, func(t *session) error {
		put(&t.state.Rounds, f.name, len(events))
		return nil
	})
}

// Save records that the webhook has received the events up to a number, and renews the lease.
func (f *Feed) Save(ctx context.Context, position int64) error {
	return f.write(ctx, func(t *session) error {
		f.moveTo(t, position)
		return nil
	})
}

func (f *Feed) moveTo(t *session, position int64) {
	put(&t.state.Webhooks, f.name, position)
	delete(t.state.Rounds, f.name)
	delete(t.state.Behind, f.name)
}

// WebhookLag returns the age of the oldest event that a webhook has yet to receive, or 0.
func (s *Store) WebhookLag(ctx context.Context, name string) (time.Duration, error) {
	return reading(ctx, s, func(t *session) (time.Duration, error) {
		since, err := t.firstEventAfter(t.state.Webhooks[name])
		aside, asideErr := column[int64](t, "SELECT since FROM gateway_aside WHERE webhook = $1 ORDER BY place LIMIT 1", shortOfText(name))
		if since, err = cmp.Or(append(aside, since)...), cmp.Or(err, asideErr); since == 0 {
			return 0, err
		}
		return time.Duration(max(t.now-since, 1)) * time.Microsecond, err
	})
}

// firstEventAfter returns when the event after a number was made, or 0 if there is none.
func (t *session) firstEventAfter(number int64) (int64, error) {
	created, err := column[int64](t, "SELECT created FROM gateway_events WHERE last > $1 ORDER BY last LIMIT 1", number)
	return cmp.Or(created...), err
}
