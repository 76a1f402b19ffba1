package database

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"
)

// ErrNoStandby means that a server's commits do not end.
var ErrNoStandby = errors.New("every commit waits for a synchronous standby, and none is connected; start one, " +
	"or without Patroni run ALTER SYSTEM RESET synchronous_standby_names and SELECT pg_reload_conf()")

// Standbys is what a PostgreSQL primary says of the servers that follow it.
type Standbys struct {
	// IsStuck means that every commit waits for one that is not connected.
	IsStuck bool
	// Connected leaves out backups and logical replication.
	Connected int
	// AreAwaited means that every commit waits for one.
	AreAwaited bool
}

// SelectStandbys gives one row of Columns. It reads only what PostgreSQL shows to every role, and no standby may answer it.
const SelectStandbys = `/*NO LOAD BALANCE*/ SELECT awaited <> '' AND count(r.pid) FILTER (WHERE awaited ~ '[*]' OR strpos(awaited, lower(application_name)) > 0) = 0,
	count(r.pid), awaited <> '' FROM lower(current_setting('synchronous_standby_names')) AS awaited
	LEFT JOIN pg_stat_replication r ON application_name NOT IN ('pg_basebackup', 'pg_receivewal')
	AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE active_pid = r.pid AND slot_type = 'logical') GROUP BY awaited`

// Columns returns where the row of SelectStandbys goes.
func (s *Standbys) Columns() []any { return []any{&s.IsStuck, &s.Connected, &s.AreAwaited} }

// canCommit refuses a primary that has lost its standbys. One that has been replaced, and not been told, still takes writes.
func canCommit(ctx context.Context, conn *pgconn.PgConn) error {
	results, err := conn.Exec(ctx, SelectStandbys).ReadAll()
	if err == nil && string(results[0].Rows[0][0]) == "t" {
		return ErrNoStandby
	}
	return err
}
