package database

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
)

// ErrPooler means that something between the program and PostgreSQL gives one session to several connections.
var ErrPooler = errors.New("a pooler does not keep each connection's prepared statements")

// PostgreSQL's codes for a prepared statement that exists already, and for one that does not exist.
const duplicateStatement, unknownStatement = "42P05", "26000"

// Probe finds out whether a PostgreSQL URL works for several connections at once. One connection runs a statement before and
// after another has begun a transaction, for which a pooler takes the session that the first one used.
func Probe(ctx context.Context, url string) error {
	err := interleave(ctx, url)
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && (refusal.Code == duplicateStatement || refusal.Code == unknownStatement) {
		return fmt.Errorf("%w: %w", ErrPooler, err)
	}
	return err
}

func interleave(ctx context.Context, url string) error {
	const statement = "SELECT $1::int"
	db, err := Open(url, Options{})
	if err != nil {
		return err
	}
	defer db.Close()
	if _, err := db.Reader.ExecContext(ctx, statement, 1); err != nil {
		return err
	}
	other, err := db.Writer.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { _ = other.Rollback() }()
	if _, err := other.ExecContext(ctx, statement, 1); err != nil {
		return err
	}
	_, err = db.Reader.ExecContext(ctx, statement, 1)
	return err
}
