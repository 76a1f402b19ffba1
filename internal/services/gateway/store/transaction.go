package store

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"time"

	"trestle.example/trestle/internal/plumbing/database"
)

// transaction hides the differences between the two databases. Statements are queued, and flush runs them in order, which
// PostgreSQL does in one round trip.
type transaction interface {
	// queue adds a statement. scan is called for each of its rows, and is nil if it has none.
	queue(scan func(scanner) error, text string, args ...any)
	// insert queues rows for a table. onConflict may be empty.
	insert(table string, rows []row, onConflict string)
	flush() error
	// commit returns once all that the transaction has written or read is durable. It calls onUnlocked when another may write.
	commit(onUnlocked func()) error
}

type scanner interface{ Scan(into ...any) error }

// row is the shape of every table: some integers, and then bytes.
type row struct {
	integers []int64
	body     []byte
}

// transact rolls back what do has not committed. A write's statements run with no other write of any replica beside them.
func (s *Store) transact(ctx context.Context, pool *sql.DB, do func(*session) error) error {
	run := func(tx transaction) error {
		err := do(&session{transaction: tx, store: s, pages: map[int64]*page{}})
		if database.IsCorrupt(err) {
			err = fmt.Errorf("%w: %w", errCorrupt, err)
		}
		if errors.Is(err, errCorrupt) {
			s.hasMetDamage.Store(true)
			return s.noteFault(err)
		}
		return err
	}
	if s.db.IsPostgres {
		began, answered := time.Now(), s.answered.Load()
		err := onPostgres(ctx, pool, pool == s.db.Writer, run)
		if err == nil {
			s.answered.Add(1)
		} else if errors.Is(ctx.Err(), context.DeadlineExceeded) && isSilence(time.Since(began), s.answered.Load() > answered) {
			s.db.Reconnect()
		}
		return err
	}
	if err := s.file.checkSame(); err != nil {
		return err
	}
	if pool == s.db.Writer {
		if err := s.file.checkInPlace(); err != nil {
			return err
		}
	}
	return onSQLite(ctx, s.db, pool, run)
}

// isSilence tells a host that may be gone from a caller that came with little of its time left.
func isSilence(waited time.Duration, hasAnsweredOthers bool) bool {
	return waited >= 2*time.Second || waited >= 200*time.Millisecond && !hasAnsweredOthers
}

func (t *session) exec(text string, args ...any) { t.queue(nil, text, args...) }

// each calls scan for every row of a query.
func (t *session) each(scan func(scanner) error, text string, args ...any) error {
	t.queue(scan, text, args...)
	return t.flush()
}

// column returns the rows of a query that selects one value.
func column[T any](t *session, text string, args ...any) (values []T, err error) {
	err = t.each(func(rows scanner) error {
		values = append(values, *new(T))
		return rows.Scan(&values[len(values)-1])
	}, text, args...)
	return values, err
}

// decodeLists joins the lists that a query's rows hold.
func decodeLists[T any](t *session, format func(*coder, *[]T), text string, args ...any) (all []T, _ error) {
	bodies, err := column[[]byte](t, text, args...)
	for i := 0; i < len(bodies) && err == nil; i++ {
		var items []T
		err = decode(format, bodies[i], &items)
		all = append(all, items...)
	}
	return all, err
}

func mapped[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for i, item := range items {
		converted[i] = convert(item)
	}
	return converted
}
