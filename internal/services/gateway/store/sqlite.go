package store

import (
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"trestle.example/trestle/internal/plumbing/database"
)

// sqliteTransaction has no round trips to save, so it runs each statement at once, and keeps the first error for flush.
// It ends with its context. Passing that to each statement too would start a goroutine for each.
type sqliteTransaction struct {
	ctx  context.Context
	db   *database.DB
	conn *sql.Conn
	tx   *sql.Tx
	err  error
}

func onSQLite(ctx context.Context, db *database.DB, pool *sql.DB, how access, do func(transaction) error) (err error) {
	t := &sqliteTransaction{ctx: ctx, db: db}
	if t.conn, err = pool.Conn(ctx); err != nil {
		return err
	}
	defer t.conn.Close()
	if t.tx, err = t.conn.BeginTx(ctx, &sql.TxOptions{ReadOnly: how <= snapshot}); err != nil {
		return err
	}
	defer func() { _ = t.tx.Rollback() }() // This fails only if the transaction has ended already.
	return do(t)
}

func (t *sqliteTransaction) beginWriting() {
	if t.err == nil {
		t.err = t.tx.Rollback()
	}
	if t.err == nil {
		tx, err := t.conn.BeginTx(t.ctx, nil)
		t.tx, t.err = cmp.Or(tx, t.tx), err
	}
}

// lock has nothing to do, since SQLite has one writer at a time.
func (t *sqliteTransaction) lock(access) {}

func (t *sqliteTransaction) given(columns []string, values []int64) (with string, args []any) {
	var items []string
	for i := range columns {
		items = append(items, fmt.Sprint("value ->> ", i))
	}
	rows, _ := json.Marshal(slices.Collect(slices.Chunk(values, len(columns)))) // Numbers always encode.
	return fmt.Sprintf("WITH given (%s) AS MATERIALIZED (SELECT %s FROM json_each($1)) ", strings.Join(columns, ", "), strings.Join(items, ", ")), []any{string(rows)}
}

func (t *sqliteTransaction) queue(scan func(scanner) error, text string, args ...any) {
	if strings.Contains(text, "= ANY($1)") {
		list, _ := json.Marshal(args[0]) // Numbers always encode.
		text, args = strings.ReplaceAll(text, "= ANY($1)", "IN (SELECT value FROM json_each($1))"), append([]any{string(list)}, args[1:]...)
	}
	if t.err == nil && scan == nil {
		_, t.err = t.tx.Exec(t.db.Adapt(text), args...)
	} else if t.err == nil {
		t.err = t.query(scan, t.db.Adapt(text), args)
	}
}

func (t *sqliteTransaction) query(scan func(scanner) error, text string, args []any) error {
	rows, err := t.tx.Query(text, args...)
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		if err := scan(rows); err != nil {
			return err
		}
	}
	return rows.Err()
}

func (t *sqliteTransaction) insert(table string, rows []row, onConflict string) {
	if t.err == nil && len(rows) > 0 {
		t.err = t.insertEach(fmt.Sprintf("INSERT INTO %s VALUES (%s?) %s", table, strings.Repeat("?, ", len(rows[0].integers)), onConflict), rows)
	}
}

func (t *sqliteTransaction) insertEach(text string, rows []row) error {
	statement, err := t.tx.Prepare(text)
	if err != nil {
		return err
	}
	defer statement.Close()
	for _, r := range rows {
		if _, err := statement.Exec(append(mapped(r.integers, func(n int64) any { return n }), r.body)...); err != nil {
			return err
		}
	}
	return nil
}

func (t *sqliteTransaction) flush() error { return t.err }

func (t *sqliteTransaction) commit(onUnlocked func()) error {
	if t.err != nil {
		return t.err
	}
	if onUnlocked != nil {
		defer onUnlocked()
	}
	return t.tx.Commit()
}
