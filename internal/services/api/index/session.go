package index

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"strings"
)

// session is one database transaction. Once a statement has failed it runs no other, and does not commit: SQLite ends a
// transaction by itself when the disk is full, and would commit each later statement alone.
type session struct {
	store    *Store
	ctx      context.Context
	tx       transaction
	ended    func() error // reports that the caller has given up
	pool     *pool
	bound    map[statement]runner
	failed   error
	queries  int    // so far
	progress func() // is called after each of them

	unposted []posting // of the runs that it has added
	swept    *sweep    // nil until the index has been pruned
	blooms   blooms
	lineage  *string // of the database that those are of
	effort   int     // how many runs a page may read of each listing

	archive    *archive // nil unless the database has version 1's tables
	isVersion1 bool     // The statements run on those tables.
	prefix     string   // of their names
}

func (s *Store) read(ctx context.Context, work func(*session) error) error {
	reading := s.reading.Load()
	reading.RLock()
	defer reading.RUnlock()
	return s.transact(ctx, &s.reader, &s.db.Snapshot, work)
}

func (s *Store) write(ctx context.Context, work func(*session) error) error {
	defer s.trimLog(ctx)
	return s.transact(ctx, &s.writer, nil, work)
}

func (s *Store) transact(ctx context.Context, p *pool, options *sql.TxOptions, work func(*session) error) error {
	return s.db.Watch(ctx, func(ctx context.Context, progress func()) error {
		return s.transactWatched(ctx, p, options, progress, work)
	})
}

// endIfAbandoned frees a transaction's locks if its connection is given up, and the server never learns of that.
const endIfAbandoned = "SET LOCAL idle_in_transaction_session_timeout = '60s'"

func (s *Store) transactWatched(ctx context.Context, p *pool, options *sql.TxOptions, progress func(), work func(*session) error) error {
	lineage := s.lineage.Load()
	filters := s.currentBlooms() // Later ones may lack what this transaction still sees in a segment.
	open := func(tx transaction, bound map[statement]runner) *session {
		t := &session{store: s, ctx: ctx, tx: tx, ended: ctx.Err, pool: p, bound: bound, archive: s.archive.Load(), swept: s.swept.Load(), blooms: filters, effort: s.effort}
		if t.lineage, t.progress = lineage, progress; !s.db.IsPostgres { // SQLite's driver would start a goroutine for each statement to watch the context.
			t.ctx = context.WithoutCancel(ctx)
		}
		return t
	}
	if p == &s.reader && !s.db.IsPostgres {
		return s.desks.use(ctx, p.DB, func(d *desk) error {
			t := open(d.Conn, d.bound)
			err := work(t)
			return cmp.Or(t.failed, err)
		})
	}
	tx, err := p.BeginTx(ctx, options)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }() // Rollback does nothing after a commit.
	t := open(tx, map[statement]runner{})
	if s.db.IsPostgres && p == &s.writer {
		_, t.failed = tx.ExecContext(ctx, endIfAbandoned)
	}
	if err := work(t); err != nil || t.failed != nil {
		return cmp.Or(t.failed, err)
	}
	return tx.Commit()
}

// transaction is one of database/sql's, or a desk's connection.
type transaction interface {
	ExecContext(ctx context.Context, text string, args ...any) (sql.Result, error)
	QueryContext(ctx context.Context, text string, args ...any) (*sql.Rows, error)
	QueryRowContext(ctx context.Context, text string, args ...any) *sql.Row
}

// runner is a statement in a transaction.
type runner interface {
	ExecContext(ctx context.Context, args ...any) (sql.Result, error)
	QueryContext(ctx context.Context, args ...any) (*sql.Rows, error)
	QueryRowContext(ctx context.Context, args ...any) *sql.Row
}

// byText is a runner that leaves it to the driver whether to prepare the statement.
type byText struct {
	tx   transaction
	text string
}

func (b byText) ExecContext(ctx context.Context, args ...any) (sql.Result, error) {
	return b.tx.ExecContext(ctx, b.text, args...)
}

func (b byText) QueryContext(ctx context.Context, args ...any) (*sql.Rows, error) {
	return b.tx.QueryContext(ctx, b.text, args...)
}

func (b byText) QueryRowContext(ctx context.Context, args ...any) *sql.Row {
	return b.tx.QueryRowContext(ctx, b.text, args...)
}

// run is the only way to a statement.
func (t *session) run(s statement, use func(runner) error) error {
	switch t.failed = cmp.Or(t.failed, t.ended()); {
	case t.failed != nil:
		return t.failed
	case t.isVersion1:
		t.bound[s] = byText{t.tx, t.pool.adapt(strings.ReplaceAll(version1Statements[s], "@", t.prefix))}
	case t.pool.isPostgres || t.pool == &t.store.writer && t.pool.prepared == nil:
		t.bound[s] = byText{t.tx, t.pool.adapt(statements[s])}
	case t.bound[s] == nil:
		if t.failed = t.bind(s); t.failed != nil {
			return t.failed
		}
	}
	t.queries++
	t.failed = use(t.bound[s])
	t.progress()
	return t.failed
}

func (t *session) bind(s statement) error {
	if tx, isWriter := t.tx.(*sql.Tx); isWriter {
		t.bound[s] = tx.StmtContext(t.ctx, t.pool.prepared[s])
		return nil
	}
	prepared, err := t.tx.(*sql.Conn).PrepareContext(t.ctx, t.pool.adapt(statements[s]))
	if err == nil {
		t.bound[s] = prepared
	}
	return err
}

func (t *session) exec(s statement, args ...any) error {
	return t.run(s, func(query runner) error {
		_, err := query.ExecContext(t.ctx, args...)
		return err
	})
}

// scan reads a query's first row, if it has one.
func (t *session) scan(s statement, args []any, into ...any) (found bool, err error) {
	err = t.run(s, func(query runner) error {
		err := query.QueryRowContext(t.ctx, args...).Scan(into...)
		if found = err == nil; errors.Is(err, sql.ErrNoRows) {
			return nil
		}
		return err
	})
	return found, err
}

// each visits a query's rows.
func (t *session) each(s statement, args []any, visit func(*sql.Rows) error) error {
	return t.run(s, func(query runner) error {
		rows, err := query.QueryContext(t.ctx, args...)
		if err != nil {
			return err
		}
		defer rows.Close()
		for rows.Next() {
			if err := visit(rows); err != nil {
				return err
			}
		}
		return rows.Err()
	})
}

func selectAll[T any](t *session, s statement, scan func(*sql.Rows) (T, error), args ...any) (all []T, err error) {
	err = t.each(s, args, func(rows *sql.Rows) error {
		row, err := scan(rows)
		all = append(all, row)
		return err
	})
	if err != nil {
		return nil, err
	}
	return all, nil
}

func (p *Parked) values() []any {
	return []any{p.Recipient[:], int64(p.Position), int64(p.Position + p.Amount), int64(p.Pos), int64(p.Lane), int64(p.Pos)}
}

func (r *Ratio) values() []any { return []any{int64(r.Pos), int64(r.Assets), int64(r.Claims)} }
