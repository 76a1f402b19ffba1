package store

import (
	"context"
	"errors"
	"time"
)

// transaction hides the differences between the two databases. Statements are queued, and flush runs them in order, which
// PostgreSQL does in one round trip.
type transaction interface {
	// queue adds a statement. scan is called for each of its rows, and is nil if it has none.
	queue(scan func(scanner) error, text string, args ...any)
	// insert queues rows for a table. onConflict may be empty.
	insert(table string, rows []row, onConflict string)
	flush() error
	// given begins a statement with the table given, which has some columns and is filled, row by row, from some values.
	given(columns []string, values []int64) (with string, args []any)
	// lock queues the request for one more lock.
	lock(id access)
	// beginWriting takes an optimistic transaction from its snapshot to its writes, on the same connection.
	beginWriting()
	// commit returns once all that the transaction has written or read is durable. It calls onUnlocked, unless that is nil, when another may write.
	commit(onUnlocked func()) error
}

// access is how a transaction begins. A positive one is the lock that it holds, and no other with that lock runs beside it.
type access int32

const (
	snapshot access = -iota
	optimistic
)

// The routes' locks count up from that of the releases that had only one.
const eventsLock, feedsLock access = 1<<30 + 1, 1<<30 + 2

func routeLock(number int64) access { return access(1 + number) }
func indexLock(number int64) access { return access(1<<29 + number) }

// hasOneSnapshot is for the index's lock, which does not hold off the route's writes. The snapshot can be older than the lock,
// and the transaction then fails as a race if it changes what the last holder has.
func (a access) hasOneSnapshot() bool { return indexLock(0) <= a && a < eventsLock }

type scanner interface{ Scan(into ...any) error }

// row is the shape of every table: some integers, and then bytes.
type row struct {
	integers []int64
	body     []byte
}

// transact rolls back what do has not committed. If do meets damage, it runs again, and the call fails whatever that finds.
func (s *Store) transact(ctx context.Context, how access, do func(*session) error) error {
	err := s.transactOnce(ctx, how, do)
	if isDamage(err) {
		return s.confirmDamage(ctx, how, do, err)
	}
	return err
}

func (s *Store) transactOnce(ctx context.Context, how access, do func(*session) error) error {
	atStart := map[int64]int64{s.number: s.receipt.Load()}
	for _, route := range s.servedRoutes() {
		atStart[route.number] = route.receipt.Load()
	}
	run := func(tx transaction) error { return do((&session{transaction: tx, receiptsAtStart: atStart}).on(s)) }
	pool := s.db.Writer
	if how == snapshot {
		pool = s.db.Reader
	}
	if s.db.IsPostgres {
		askedAt, answered := time.Now(), s.answered.Load()
		err := s.onPostgres(ctx, pool, how, &askedAt, run)
		if err == nil {
			s.answered.Add(1)
		} else if errors.Is(ctx.Err(), context.DeadlineExceeded) && isSilence(time.Since(askedAt), s.answered.Load() > answered) {
			s.db.Reconnect()
		}
		return err
	}
	if err := s.file.checkSame(); err != nil {
		return err
	}
	if how != snapshot {
		if err := s.file.checkInPlace(); err != nil {
			return err
		}
	}
	return onSQLite(ctx, s.db, pool, how, run)
}

// isSilence tells a host that may be gone from a caller that had little of its time left when it last asked.
func isSilence(waited time.Duration, hasAnsweredOthers bool) bool {
	return waited >= 2*time.Second || waited >= 200*time.Millisecond && !hasAnsweredOthers
}

// queue is the transaction's, for the route's own tables.
func (t *session) queue(scan func(scanner) error, text string, args ...any) {
	t.transaction.queue(scan, t.store.rename(text), args...)
}

// queueGiven queues a statement that reads the table given, unless that would be empty. It must not join that to another table.
func (t *session) queueGiven(scan func(scanner) error, text string, columns []string, values []int64) {
	if len(values) > 0 {
		with, args := t.given(columns, values)
		t.queue(scan, with+text, args...)
	}
}

func (t *session) execGiven(text string, columns []string, values []int64) {
	t.queueGiven(nil, text, columns, values)
}

// queueSet adds the numbers that a query selects to a set.
func (t *session) queueSet(set map[int64]bool, text string, args ...any) {
	t.queue(func(rows scanner) error {
		var n int64
		err := rows.Scan(&n)
		set[n] = true
		return err
	}, text, args...)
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
