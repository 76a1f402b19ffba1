package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

func always(*session, *hook) error { return nil }

// ForgetWebhook stops keeping events for a webhook, unless a replica is serving it.
func (db *DB) ForgetWebhook(ctx context.Context, name string) error {
	return db.writeHook(ctx, name, func(t *session, h *hook) error {
		if h.Version == 0 {
			all, err := t.allHooks()
			names := mapped(all, func(h *hook) string { return h.Name })
			slices.Sort(names)
			return cmp.Or(err, fmt.Errorf("the database has no webhook %q; it has %q", name, names))
		} else if IsManagedFeed(name) {
			return fmt.Errorf("the owner has set the webhook %q, so use `trestle gateway webhooks remove`", name)
		} else if h.Lease.lastsAt(t.now) {
			return fmt.Errorf("%s still sends to the webhook %q; remove it from every replica's file, and restart them first", h.Lease.Replica, name)
		}
		return nil
	}, func(t *session, h *hook) error {
		t.forgetHook(h.id())
		h.isForgotten = true
		return nil
	})
}

func (t *session) forgetHook(id int64) {
	t.exec("DELETE FROM gateway_aside WHERE webhook = $1", id)
	t.exec("DELETE FROM gateway_aside_subjects WHERE webhook = $1", id)
	t.exec("DELETE FROM gateway_feeds WHERE id = $1", id)
	t.exec("DELETE FROM gateway_webhooks WHERE id = $1", id)
}

// Feed is one replica's turn to send a webhook's events. It may go on after its lease expires, until another replica takes that.
type Feed struct {
	db          *DB
	name, token string
	life        time.Duration
	// stored is the webhook as this turn last committed it. Nobody else changes it, so reading it takes no query.
	stored atomic.Pointer[hook]
	// mayHaveAside is false while the webhook has no request that is set aside.
	mayHaveAside atomic.Bool
}

// LeaseFeed begins a turn. It returns ErrNotLeader during another turn. From the first turn on, events are kept until the webhook has
// received them. It starts at the oldest that is kept.
func (db *DB) LeaseFeed(ctx context.Context, name, replica string, life time.Duration) (*Feed, error) {
	f := &Feed{db: db, name: name, token: rand.Text(), life: life}
	err := f.commit(ctx, func(t *session, h *hook) error {
		if h.Lease.lastsAt(t.now) {
			return fmt.Errorf("%w: %s does", ErrNotLeader, h.Lease.Replica)
		} else if h.Version == 0 && IsManagedFeed(name) {
			return fmt.Errorf("%w: the owner has removed the webhook", ErrNotLeader)
		}
		return nil
	}, func(t *session, h *hook) error {
		h.Lease = lease{Replica: replica, Token: f.token, Renewed: t.now, Expires: t.now + life.Microseconds()}
		t.queue(func(scanner) error { f.mayHaveAside.Store(true); return nil }, "SELECT 1 FROM gateway_aside WHERE webhook = $1 LIMIT 1", h.id())
		return nil
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (f *Feed) commit(ctx context.Context, check, do func(*session, *hook) error) error {
	var after hook
	err := f.db.writeHook(ctx, f.name, check, func(t *session, h *hook) error {
		err := do(t, h)
		h.Lease.Writes++
		after = *h
		return err
	})
	for old := f.stored.Load(); err == nil && (old == nil || old.Lease.Writes < after.Lease.Writes) && !f.stored.CompareAndSwap(old, &after); {
		old = f.stored.Load()
	}
	return err
}

// write commits only if the lease is still this turn's, and renews it.
func (f *Feed) write(ctx context.Context, do func(*session, *hook) error) error {
	return f.commit(ctx, func(_ *session, h *hook) error {
		// A restored database can have the right token, and lack what the turn has written since.
		if h.Lease.Token != f.token || h.Lease.Writes < f.stored.Load().Lease.Writes {
			return ErrNotLeader
		}
		return nil
	}, func(t *session, h *hook) error {
		h.Lease.Renewed, h.Lease.Expires = t.now, t.now+f.life.Microseconds()
		return do(t, h)
	})
}

// Renew makes the lease last for its whole life again. It returns ErrNotLeader if another replica has taken it.
func (f *Feed) Renew(ctx context.Context) error { return f.write(ctx, always) }

// Resign lets another replica take the lease at once.
func (f *Feed) Resign(ctx context.Context) error {
	return f.write(ctx, func(_ *session, h *hook) error {
		h.Lease = lease{}
		return nil
	})
}

// Position returns the last event that the webhook has received, or 0. If a round has begun, it also returns how many events that has.
func (f *Feed) Position() (after int64, round int) {
	now := f.stored.Load()
	return now.Position, now.Round
}

// Begin records that a round has some number of events. Until the next Save, every replica sends the same ones.
func (f *Feed) Begin(ctx context.Context, count int) error {
	return f.write(ctx, func(_ *session, h *hook) error {
		h.Round = count
		return nil
	})
}

// Save records that the webhook has received the events up to a number.
func (f *Feed) Save(ctx context.Context, position int64) error {
	return f.SaveExcept(ctx, position, nil)
}

// WebhookLags returns, for every webhook for which events are kept, the age of the oldest that it has yet to receive, or 0.
func (db *DB) WebhookLags(ctx context.Context) (map[string]time.Duration, error) {
	return across(ctx, db, func(routes []*session) (map[string]time.Duration, error) {
		base := routes[0]
		hooks, err := base.allHooks()
		if err = errors.Join(err, loadStates(routes...)); err != nil {
			return nil, err
		}
		unsent, aside := map[int64]*int64{}, map[int64]int64{}
		for _, h := range hooks {
			if unsent[h.Position] != nil {
				continue
			}
			unsent[h.Position] = new(int64)
			for _, t := range routes {
				if t.state.LastEvent > h.Position {
					t.queueFirstEventAfter(unsent[h.Position], h.Position)
				}
			}
		}
		err = base.each(func(rows scanner) error {
			var id, since int64
			err := rows.Scan(&id, &since)
			aside[id] = since
			return err
		}, "SELECT id, coalesce((SELECT since FROM gateway_aside WHERE webhook = w.id ORDER BY place LIMIT 1), 0) FROM gateway_webhooks w")
		lags := map[string]time.Duration{}
		for _, h := range hooks {
			lags[h.Name] = 0
			if since := cmp.Or(aside[h.id()], *unsent[h.Position]); since != 0 {
				lags[h.Name] = time.Duration(max(base.now-since, 1)) * time.Microsecond
			}
		}
		return lags, err
	})
}

// queueFirstEventAfter lowers a time, or sets one that is 0, to that of the route's first event after a number.
func (t *session) queueFirstEventAfter(earliest *int64, number int64) {
	t.queue(func(row scanner) error {
		var created int64
		err := row.Scan(&created)
		*earliest = min(cmp.Or(*earliest, created), created)
		return err
	}, "SELECT created FROM gateway_events WHERE last > $1 ORDER BY last LIMIT 1", number)
}
