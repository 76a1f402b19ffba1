package store

import (
	"database/sql"
	"encoding/json"
	"fmt"
	"strings"
)

// adapt lets SQLite run "= ANY($1)", whose argument is an []int64.
func (t *session) adapt(text string, args []any) (string, []any) {
	if !t.store.db.IsPostgres && strings.Contains(text, "= ANY($1)") {
		list, _ := json.Marshal(args[0]) // Numbers always encode.
		text, args = strings.ReplaceAll(text, "= ANY($1)", "IN (SELECT value FROM json_each($1))"), append([]any{string(list)}, args[1:]...)
	}
	return t.store.db.Adapt(text), args
}

func (t *session) exec(text string, args ...any) error {
	text, args = t.adapt(text, args)
	_, err := t.tx.ExecContext(t.ctx, text, args...)
	return err
}

// each calls scan for every row of a query.
func (t *session) each(scan func(*sql.Rows) error, text string, args ...any) error {
	text, args = t.adapt(text, args)
	rows, err := t.tx.QueryContext(t.ctx, text, args...)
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

// column returns the rows of a query that selects one value.
func column[T any](t *session, text string, args ...any) (values []T, err error) {
	err = t.each(func(rows *sql.Rows) error {
		values = append(values, *new(T))
		return rows.Scan(&values[len(values)-1])
	}, text, args...)
	return values, err
}

// row is the shape of every table: some integers, and then bytes.
type row struct {
	integers []int64
	body     []byte
}

// insert adds rows to a table, in one round trip. onConflict may be empty.
func (t *session) insert(table string, rows []row, onConflict string) error {
	if len(rows) == 0 {
		return nil
	}
	if !t.store.db.IsPostgres {
		return t.insertEach(fmt.Sprintf("INSERT INTO %s VALUES (%s?) %s", table, strings.Repeat("?, ", len(rows[0].integers)), onConflict), rows)
	}
	var arrays []any
	text := "INSERT INTO " + table + " SELECT * FROM unnest("
	for i := range rows[0].integers {
		arrays = append(arrays, mapped(rows, func(r row) int64 { return r.integers[i] }))
		text += fmt.Sprintf("$%d::BIGINT[], ", len(arrays))
	}
	arrays = append(arrays, mapped(rows, func(r row) []byte { return r.body }))
	return t.exec(fmt.Sprintf("%s$%d::BYTEA[]) %s", text, len(arrays), onConflict), arrays...)
}

func (t *session) insertEach(text string, rows []row) error {
	statement, err := t.tx.PrepareContext(t.ctx, text)
	if err != nil {
		return err
	}
	defer statement.Close()
	for _, r := range rows {
		// The transaction ends with its context. Passing that here would start a goroutine for each row.
		if _, err := statement.Exec(append(mapped(r.integers, func(n int64) any { return n }), r.body)...); err != nil {
			return err
		}
	}
	return nil
}

func mapped[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for i, item := range items {
		converted[i] = convert(item)
	}
	return converted
}
