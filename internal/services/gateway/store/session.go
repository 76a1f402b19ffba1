package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const transactionTimeout = 10 * time.Second

// session is one route's part of a transaction.
type session struct {
	transaction
	store *Store
	// confirmed is this process's receipt from before the transaction began.
	confirmed int64

	// The state's query gives these.
	version, now, lastEvent int64
	stateBody               []byte
	receipt                 receipt
	// oldestRunning is at most the number of any arrival that the transaction has not seen, or has left pending.
	oldestRunning int64

	// leftPending has the numbers of the arrivals that takeIn has left for later commits, in order.
	leftPending []int64

	state  state
	pages  map[int64]*page       // those that it has read
	posted [indexCount][]posting // what it has yet to add to the indexes
	lives  map[int64]life        // of the entries that it has read or written, by their batches
	events []eventRow            // those that it has yet to append
	// needsConfirming means that a read shows something that a crash must not take back: an end, or what no ledger shows.
	needsConfirming bool
	hasLock         bool
	isReview        bool // It may be a recovery's, and its ends need notes all the same.

	// receiptsAtStart has confirmed for every route, by its number.
	receiptsAtStart map[int64]int64
}

// on returns a route's part of the same transaction.
func (t *session) on(s *Store) *session {
	other := &session{transaction: t.transaction, store: s, pages: map[int64]*page{}, lives: map[int64]life{}, receiptsAtStart: t.receiptsAtStart}
	if s.identity != "" {
		other.confirmed = t.receiptsAtStart[s.number]
	}
	return other
}

// read runs queries on one snapshot.
func (s *Store) read(ctx context.Context, do func(*session) error) error {
	return s.readAfter(ctx, func(*session) {}, do)
}

// readAfter is read with some queries that travel with the state's.
func (s *Store) readAfter(ctx context.Context, queueReads func(*session), do func(*session) error) error {
	return s.peek(ctx, func(t *session) error {
		queueReads(t)
		if err := loadStates(t); err != nil {
			return err
		}
		if err := do(t); err != nil || !t.needsConfirming {
			return err
		}
		return t.commit(nil)
	})
}

// peek is read without the state.
func (s *Store) peek(ctx context.Context, do func(*session) error) error {
	ctx, cancel := context.WithTimeout(ctx, transactionTimeout)
	defer cancel()
	return s.transact(ctx, snapshot, do)
}

func reading[T any](ctx context.Context, s *Store, do func(*session) (T, error)) (result T, err error) {
	err = s.read(ctx, func(t *session) error {
		result, err = do(t)
		return err
	})
	return result, err
}

// write runs do with the route's lock, and commits the state, pages and events that it changed, at most once. It returns once they are
// durable, and so is all that do has read. The queue has all that was acknowledged before the call, which may take several commits first.
func (s *Store) write(ctx context.Context, do func(*session) error) (err error) {
	var last int64 // the highest number of an arrival that the first commit has left
	for isDone := false; !isDone && err == nil; {
		err = s.writeAfter(ctx, func(*session) {}, func(t *session) error {
			if len(t.leftPending) > 0 {
				if last = cmp.Or(last, slices.Max(t.leftPending)); t.leftPending[0] <= last {
					return nil
				}
			}
			isDone = true
			return do(t)
		})
	}
	return err
}

// writeAfter is one commit of write, so it may leave arrivals pending. Some queries travel with the request for the lock. Every round
// trip that the lock's holder makes holds up the route's other writes, and for long if its machine is busy.
func (s *Store) writeAfter(ctx context.Context, queueReads func(*session), do func(*session) error) error {
	var isEmpty, isOld bool
	var signed *session
	hadArrivals := s.hasArrivals.Swap(false)
	err := s.locked(ctx, func(t *session) error {
		var arrivals pending
		t.queueState()
		t.queuePending(&arrivals)
		queueReads(t)
		if err := t.parseState(schemaVersion); err != nil {
			isEmpty = isMissing(err)
			return err
		}
		if err := t.takeIn(arrivals); err != nil {
			return err
		}
		if isOld = t.hasLost(); isOld {
			t.state.Stale, t.state.Leases = wentBack, nil
			t.markLost(wentBack)
		} else if err := do(t); err != nil {
			return err
		}
		t.savePages()
		t.savePostings()
		t.saveState()
		t.saveEvents()
		t.sign()
		signed = t
		return nil
	})
	if err != nil && hadArrivals || err == nil && len(signed.leftPending) > 0 {
		s.hasArrivals.Store(true)
	}
	if err == nil {
		raise(&s.receipt, signed.receipt.version)
		s.wroteAt.Store(new(time.Now()))
		s.hasMetDamage.CompareAndSwap(signed.state.Stale != "", false)
	}
	if isEmpty {
		err = s.recreate(ctx)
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
	return s.transact(ctx, routeLock(s.number), func(t *session) error {
		t.hasLock = true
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
