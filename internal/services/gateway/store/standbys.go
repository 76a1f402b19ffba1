package store

import (
	"context"
	"errors"
)

var errNoStandby = errors.New("every commit waits for a synchronous standby, and none is connected; start one, " +
	"or without Patroni run ALTER SYSTEM RESET synchronous_standby_names and SELECT pg_reload_conf()")

// Standbys is what a PostgreSQL primary says of the servers that follow it. It is for operators, and decides nothing about lost data.
type Standbys struct {
	// Connected leaves out backups and logical replication.
	Connected int
	// AreAwaited means that every commit waits for one.
	AreAwaited bool
}

// Standbys answers also while no commit does. It returns zero for SQLite.
func (db *DB) Standbys(ctx context.Context) (found Standbys, err error) {
	if db.db.IsPostgres {
		err = db.base.peek(ctx, func(t *session) (err error) {
			found, err = t.standbys()
			return err
		})
	}
	return found, err
}

// standbys reads only the columns that PostgreSQL shows to every role.
func (t *session) standbys() (found Standbys, _ error) {
	err := t.each(func(row scanner) error { return row.Scan(&found.Connected, &found.AreAwaited) }, `
		SELECT count(*), current_setting('synchronous_standby_names') <> '' FROM pg_stat_replication r
		WHERE application_name NOT IN ('pg_basebackup', 'pg_receivewal')
		AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE active_pid = r.pid AND slot_type = 'logical')`)
	return found, err
}

func (t *session) checkStandby() error {
	found, err := t.standbys()
	if found.AreAwaited && found.Connected == 0 {
		return errNoStandby
	}
	return err
}
