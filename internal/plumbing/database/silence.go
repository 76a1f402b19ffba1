package database

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// ErrSilent means that PostgreSQL left a statement unanswered for too long.
var ErrSilent = errors.New("the database has not answered")

// patience is how long a statement may take. It doubles for the transactions that begin soon after one ran out of it, so that a
// statement which is only slow ends at some attempt.
type patience struct {
	mu            sync.Mutex
	usual, raised time.Duration
	raisedUntil   time.Time
}

func (p *patience) limit() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Now().Before(p.raisedUntil) {
		return p.raised
	}
	return p.usual
}

func (p *patience) ranOut(limit time.Duration) {
	raised := max(p.limit(), 2*limit)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.raised, p.raisedUntil = raised, time.Now().Add(2*time.Minute)
}

// Watch runs a transaction of any length, which calls progress whenever the database has answered. If PostgreSQL is silent for
// longer than Options.Patience, Watch ends the transaction's context, replaces the connections, and returns ErrSilent.
func (db *DB) Watch(ctx context.Context, transact func(ctx context.Context, progress func()) error) error {
	limit := db.patience.limit()
	if limit == 0 {
		return transact(ctx, func() {})
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	alarm := time.AfterFunc(limit, func() {
		db.patience.ranOut(limit)
		db.Reconnect()
		cancel(fmt.Errorf("%w for %s", ErrSilent, limit))
	})
	defer alarm.Stop()
	err := transact(ctx, func() { alarm.Reset(limit) })
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, ErrSilent) {
		return cause
	}
	return err
}
