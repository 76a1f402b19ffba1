package store

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const transactionTimeout = 10 * time.Second

// session is one transaction.
type session struct {
	transaction
	store *Store

	version int64
	now     int64
	state   state
	pages   map[int64]*page // those that it has read
	// needsConfirming means that a read shows something that a crash must not take back: an end, or what no ledger shows.
	needsConfirming bool
	isReview        bool // It may be a recovery's, and its ends need notes all the same.
}

// read runs queries on one snapshot.
func (s *Store) read(ctx context.Context, do func(*session) error) error {
	ctx, cancel := context.WithTimeout(ctx, transactionTimeout)
	defer cancel()
	committed := s.version.Load()
	return s.transact(ctx, s.db.Reader, func(t *session) error {
		if err := t.loadState(); err != nil {
			return err
		}
		if t.lacks(committed) {
			s.db.Reconnect() // It may be reading a primary that has been replaced.
			return fmt.Errorf("%w: %s", ErrStale, wentBack)
		}
		if err := do(t); err != nil || !t.needsConfirming {
			return err
		}
		return t.commit(func() {})
	})
}

func reading[T any](ctx context.Context, s *Store, do func(*session) (T, error)) (result T, err error) {
	err = s.read(ctx, func(t *session) error {
		result, err = do(t)
		return err
	})
	return result, err
}

// write runs do at most once, with no other write of any replica beside it, and commits the state and pages that it changed.
// It returns once they are durable, and so is all that do has read.
func (s *Store) write(ctx context.Context, do func(*session) error) error {
	return s.writeAfter(ctx, func(*session) {}, do)
}

// writeAfter is write with some queries that travel with the request for the lock. Every round trip that the lock's holder makes
// holds up all replicas, and for long if its machine is busy.
func (s *Store) writeAfter(ctx context.Context, queueReads func(*session), do func(*session) error) error {
	var isEmpty, isOld, isStale bool
	var version int64
	err := s.locked(ctx, func(t *session) error {
		queueReads(t)
		if err := t.loadState(); err != nil {
			isEmpty = hasCode(err, undefinedTable)
			return err
		}
		if isStale, isOld = t.state.Stale != "", t.lacks(s.version.Load()); isOld {
			t.state.Stale, t.state.Leases = wentBack, nil
		} else if err := do(t); err != nil {
			return err
		}
		t.savePages()
		t.saveState()
		version = t.version
		return nil
	})
	if err == nil {
		raise(&s.version, version)
		s.confirmedAt.Store(new(time.Now()))
		s.hasMetDamage.CompareAndSwap(isStale, false)
	}
	if isEmpty {
		err = s.create(ctx)
	}
	if (isEmpty || isOld) && err == nil {
		return s.writeAfter(ctx, queueReads, do)
	}
	return err
}

func (s *Store) locked(ctx context.Context, do func(*session) error) error {
	ctx, cancel := context.WithTimeout(ctx, transactionTimeout)
	defer cancel()
	select {
	case s.writing <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	admitNext := sync.OnceFunc(func() { <-s.writing })
	defer admitNext()
	return s.transact(ctx, s.db.Writer, func(t *session) error {
		if err := do(t); err != nil {
			return err
		}
		if err := t.commit(admitNext); err != nil {
			return s.noteFault(fmt.Errorf("commit: %w", err))
		}
		return nil
	})
}

func raise(highest *atomic.Int64, to int64) {
	for old := highest.Load(); old < to && !highest.CompareAndSwap(old, to); {
		old = highest.Load()
	}
}
