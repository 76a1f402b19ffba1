package index

import (
	"cmp"
	"context"
	"database/sql"
	"errors"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// session is one database transaction. Once a statement has failed it runs no other, and does not commit: SQLite ends a
// transaction by itself when the disk is full, and would commit each later statement alone.
type session struct {
	ctx    context.Context
	tx     *sql.Tx
	pool   *pool
	bound  map[statement]runner
	failed error

	archive    *archive // nil unless the database has version 1's tables
	isVersion1 bool     // The statements run on those tables.
}

func (s *Store) read(ctx context.Context, work func(*session) error) error {
	s.reading.RLock()
	defer s.reading.RUnlock()
	return s.transact(ctx, &s.reader, &s.snapshot, work)
}

func (s *Store) write(ctx context.Context, work func(*session) error) error {
	defer s.trimLog(ctx)
	return s.transact(ctx, &s.writer, nil, work)
}

func (s *Store) transact(ctx context.Context, p *pool, options *sql.TxOptions, work func(*session) error) error {
	tx, err := p.BeginTx(ctx, options)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }() // Rollback does nothing after a commit.
	t := &session{ctx: ctx, tx: tx, pool: p, bound: map[statement]runner{}, archive: s.archive.Load()}
	if err := work(t); err != nil || t.failed != nil {
		return cmp.Or(t.failed, err)
	}
	return tx.Commit()
}

// runner is a statement in a transaction.
type runner interface {
	ExecContext(ctx context.Context, args ...any) (sql.Result, error)
	QueryContext(ctx context.Context, args ...any) (*sql.Rows, error)
	QueryRowContext(ctx context.Context, args ...any) *sql.Row
}

// byText is a runner that leaves it to the driver whether to prepare the statement.
type byText struct {
	tx   *sql.Tx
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
	switch {
	case t.failed != nil:
		return t.failed
	case t.isVersion1:
		t.bound[s] = byText{t.tx, t.pool.adapt.Replace(version1Statements[s])}
	case t.pool.prepared == nil:
		t.bound[s] = byText{t.tx, statements[s]}
	case t.bound[s] == nil:
		t.bound[s] = t.tx.StmtContext(t.ctx, t.pool.prepared[s])
	}
	t.failed = use(t.bound[s])
	return t.failed
}

func (t *session) exec(s statement, args ...any) error {
	ctx := t.ctx
	if !t.pool.bulk { // SQLite's driver would start a goroutine for each row to watch the context, which ends the transaction anyway.
		ctx = context.WithoutCancel(ctx)
	}
	return t.run(s, func(query runner) error {
		_, err := query.ExecContext(ctx, args...)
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

func selectAll[T any](t *session, s statement, scan func(*sql.Rows) (T, error), args ...any) (all []T, err error) {
	err = t.run(s, func(query runner) error {
		rows, err := query.QueryContext(t.ctx, args...)
		if err != nil {
			return err
		}
		defer rows.Close()
		for rows.Next() {
			row, err := scan(rows)
			if err != nil {
				return err
			}
			all = append(all, row)
		}
		return rows.Err()
	})
	if err != nil {
		return nil, err
	}
	return all, nil
}

// selectOne returns a query's first row, or nil.
func selectOne[T any](t *session, s statement, scan func(*sql.Rows) (T, error), args ...any) (*T, error) {
	rows, err := selectAll(t, s, scan, args...)
	if len(rows) == 0 {
		return nil, err
	}
	return &rows[0], err
}

// values and fields are in the order of itemColumns.
func (i *Item) values() []any {
	return []any{
		int64(i.Pos), int64(i.Pos.Side()), i.Tx[:], int64(i.Time), int64(i.Lane), int64(i.Number),
		int64(i.Kind), i.Sender[:], i.Recipient[:], int64(i.Amount), int64(i.Detail),
	}
}

func (i *Item) fields() []any {
	return []any{&i.Pos, new(protocol.Side), &i.Tx, &i.Time, &i.Lane, &i.Number, &i.Kind, &i.Sender, &i.Recipient, &i.Amount, &i.Detail}
}

func (s *Sent) values() []any {
	var ref any // Storing NULL for "no reference" keeps the row out of two indexes.
	if s.Ref != (common.Hash{}) {
		ref = s.Ref[:]
	}
	item := s.Item
	item.Sender = s.Owner
	return append(item.values(), s.Previous, int64(s.Ahead), ref)
}

func (t *session) scanSent(rows *sql.Rows) (s Sent, err error) {
	var ref []byte
	var ahead int64
	err = rows.Scan(append(s.fields(), &s.Previous, &ahead, &ref)...)
	s.Owner, s.Ahead, s.Ref = s.Sender, protocol.Amount(ahead), common.BytesToHash(ref)
	if s.Kind == protocol.Burn && !t.isVersion1 {
		s.Sender = common.Address{}
	}
	return s, err
}

func (c *Consumed) values() []any { return append(c.Item.values(), int64(c.Outcome), int64(c.Refund)) }

func (c *Consumed) fields() []any { return append(c.Item.fields(), &c.Outcome, &c.Refund) }

func scanConsumed(rows *sql.Rows) (c Consumed, err error) {
	err = rows.Scan(c.fields()...)
	return c, err
}

func (p *Parked) values() []any {
	return []any{p.Recipient[:], int64(p.Position), int64(p.Position + p.Amount), int64(p.Pos), int64(p.Lane), int64(p.Pos)}
}

func (r *Ratio) values() []any { return []any{int64(r.Pos), int64(r.Assets), int64(r.Claims)} }

func (v *Voids) values() []any {
	return []any{int64(v.Pos), int64(v.Pos.Side()), int64(v.Lane), int64(v.Word), v.Bits[:]}
}
