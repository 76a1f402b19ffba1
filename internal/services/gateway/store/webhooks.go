package store

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"trestle.example/trestle/client/payments"
)

// SetWebhooks names all the webhooks. Events are kept until each has received them. A new one starts at the oldest that is kept.
func (s *Store) SetWebhooks(ctx context.Context, names []string) error {
	return s.write(ctx, func(t *session) error {
		positions := map[string]int64{}
		for _, name := range names {
			positions[name] = t.state.Webhooks[name]
		}
		t.state.Webhooks = positions
		maps.DeleteFunc(t.state.Rounds, func(name string, _ int) bool { return !slices.Contains(names, name) })
		return nil
	})
}

// Feed is one replica's turn to send a webhook's events.
type Feed struct {
	holder
	name string
}

// LeaseFeed begins a turn. It returns ErrNotLeader during another turn.
func (s *Store) LeaseFeed(ctx context.Context, name, replica string, life time.Duration) (*Feed, error) {
	feed := &Feed{name: name}
	if err := feed.take(ctx, s, "webhook "+name, replica, life); err != nil {
		return nil, err
	}
	return feed, nil
}

// Begin returns the next events that the webhook has not received. Until the next Save it returns the same ones, on any replica.
func (f *Feed) Begin(ctx context.Context, limit int) ([]payments.Event, error) {
	now, err := reading(ctx, f.store, func(t *session) (state, error) { return t.state, nil })
	position := max(now.Webhooks[f.name], now.PrunedEvent)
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
		put(&t.state.Webhooks, f.name, position)
		delete(t.state.Rounds, f.name)
		return nil
	})
}

// WebhookLag returns the age of the oldest event that a webhook has yet to receive, or 0.
func (s *Store) WebhookLag(ctx context.Context, name string) (time.Duration, error) {
	return reading(ctx, s, func(t *session) (time.Duration, error) {
		since, err := t.firstEventAfter(t.state.Webhooks[name])
		if since == 0 {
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
