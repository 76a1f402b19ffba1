package store

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const transactionTimeout = 10 * time.Second

// PostgreSQL's settings last for one transaction, since a pooler may give the next one another connection. Every query has an
// index, and a plan that was cached while a table was small must use it too.
const (
	configure = `SELECT set_config('enable_seqscan', 'off', true), set_config('enable_bitmapscan', 'off', true),
		set_config('jit', 'off', true), set_config('idle_in_transaction_session_timeout', '10s', true)`

	takeLock = configure + `, set_config('lock_timeout', '250ms', true), set_config('synchronous_commit', 'off', true),
		pg_advisory_xact_lock(1953654131, 1)`

	// confirm adds an empty record to the log. The transaction's commit then waits until the disk and the synchronous standby
	// have that record, and with it every commit that is visible now.
	confirm = configure + `, pg_logical_emit_message(true, 'trestle', ''),
		CASE WHEN current_setting('synchronous_commit') <> 'remote_apply' THEN set_config('synchronous_commit', 'on', true) END`

	// evictFrozen ends the session that holds the lock, if it has been waiting for its client. No timeout of the server covers
	// a client that froze halfway through sending a statement or receiving its rows.
	evictFrozen = `SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid)
		WHERE locktype = 'advisory' AND classid = 1953654131 AND objid = 1 AND granted AND datname = current_database()
		AND wait_event_type = 'Client' AND state_change < clock_timestamp() - interval '700ms'`

	lockNotAvailable, undefinedTable = "55P03", "42P01"
)

const wentBack = "it lacks commits that a running replica had made"

// session is one transaction.
type session struct {
	ctx   context.Context
	store *Store
	tx    *sql.Tx

	version      int64
	leastVersion int64 // for the state that it commits
	now          int64
	state        state
	pages        map[int64]*page // those that it has read
	// needsConfirming means that a read shows something that no ledger does, and that a crash must not take back.
	needsConfirming bool
}

// read runs queries on one snapshot.
func (s *Store) read(ctx context.Context, do func(*session) error) error {
	ctx, cancel := context.WithTimeout(ctx, transactionTimeout)
	defer cancel()
	committed := s.version.Load()
	t, err := s.begin(ctx, s.db.Reader, s.db.Snapshot, configure)
	if err != nil {
		return err
	}
	defer t.rollback()
	if err := t.loadState(); err != nil {
		return err
	}
	if t.version < committed {
		return fmt.Errorf("%w: %s", ErrStale, wentBack)
	}
	if err := do(t); err != nil || !t.needsConfirming || !s.db.IsPostgres {
		return err
	}
	if err := t.exec(confirm); err != nil {
		return err
	}
	return t.tx.Commit()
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
	var isEmpty, isOld bool
	err := s.locked(ctx, func(t *session) error {
		if err := t.loadState(); err != nil {
			isEmpty = hasCode(err, undefinedTable)
			return err
		}
		if isOld = t.version < s.version.Load(); isOld {
			t.state.Stale, t.state.Leases = wentBack, nil
		} else if err := do(t); err != nil {
			return err
		}
		if err := t.savePages(); err != nil {
			return err
		}
		return t.saveState()
	})
	if isEmpty {
		err = s.create(ctx)
	}
	if (isEmpty || isOld) && err == nil {
		return s.write(ctx, do)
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
	t, err := s.lock(ctx)
	if err != nil {
		return err
	}
	defer t.rollback()
	if err := do(t); err != nil {
		return err
	}
	if s.db.IsPostgres {
		// The lock is freed before the wait for the disk, so that writes share that wait instead of queuing for one each.
		// SECURITY: chaining keeps both transactions in one session, so no crash or failover can come between them unnoticed.
		if err := t.exec("COMMIT AND CHAIN; " + confirm); err != nil {
			return fmt.Errorf("commit: %w", err)
		}
		admitNext()
	}
	if err := t.tx.Commit(); err != nil {
		return fmt.Errorf("commit: %w", err)
	}
	raise(&s.version, t.version)
	return nil
}

func raise(highest *atomic.Int64, to int64) {
	for old := highest.Load(); old < to && !highest.CompareAndSwap(old, to); {
		old = highest.Load()
	}
}

func (s *Store) lock(ctx context.Context) (*session, error) {
	for {
		t, err := s.begin(ctx, s.db.Writer, sql.TxOptions{Isolation: sql.LevelReadCommitted}, takeLock)
		if !hasCode(err, lockNotAvailable) {
			return t, err
		}
		if _, err := s.db.Writer.ExecContext(ctx, evictFrozen); err != nil {
			return nil, fmt.Errorf("end the session of a frozen replica: %w", err)
		}
	}
}

func (s *Store) begin(ctx context.Context, pool *sql.DB, options sql.TxOptions, onPostgres string) (*session, error) {
	tx, err := pool.BeginTx(ctx, &options)
	if err != nil {
		return nil, err
	}
	t := &session{ctx: ctx, store: s, tx: tx, pages: map[int64]*page{}}
	if s.db.IsPostgres {
		if err := t.exec(onPostgres); err != nil {
			t.rollback()
			return nil, err
		}
	}
	return t, nil
}

// rollback fails only if the transaction or its connection has ended already.
func (t *session) rollback() { _ = t.tx.Rollback() }

func hasCode(err error, code string) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == code
}
